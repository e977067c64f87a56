package main

func init() {
	const table = "internal/orderer/retention/table.go"
	mutations = append(mutations, []mutation{
		{"Retention: every shard", table, "min(height, t.GetShardHeight(shard))", "min(height, t.GetShardHeight(shard*0))"},
		{"Retention: every member", table, "min(horizon, t.GetMemberHeight(seat))", "max(horizon, t.GetMemberHeight(seat))"},
		{"Retention: an honest partner", table, "seat, t.parameters.OrdererFaults+1,", "seat, 1,"},
		{"Retention: an honest horizon", table, "cluster, t.parameters.OrdererFaults+1,", "cluster, 1,"},

		disable("Tombstones: an absent key counts as deleted at the earliest position", "internal/executor/apply/tombstone_expiry.go", "value.Position < expiry.GetPosition()"),
		{"Tombstones: a read ignores the versions that a base omits", "internal/storage/records/expired_tombstones.go", ".IsExpired(position)", ".IsExpired(position) && false"},
		{"Tombstones: a read waits if the base omits too many", "internal/storage/records/expired_tombstones.go", "> expiry.GetPosition()", "> expiry.GetPosition() && false"},
		{"Tombstones: a flush splits the deleted ranges", "internal/storage/records/runs.go", "deleted = c.removeFromDeletedRanges(b.memtable)", "c.removeFromDeletedRanges(b.memtable)"},
		{"Tombstones: a deleted range ends at a memtable's key", "internal/storage/records/deleted_ranges.go", "; isMemtable {", "; isMemtable && false {"},
		{"Tombstones: a later base ends the deleted ranges", "internal/storage/records/deleted_ranges.go", "!v.view.canHaveDeletedRanges(d.expiry)", "false"},
		{"Tombstones: an earlier expiry has no deleted ranges", "internal/storage/records/deleted_ranges.go", "!includesExpiry(expiry, d.expiry)", "false"},
		{"Tombstones: an export omits the expired ones", "internal/executor/export/export.go", "records.IsDeletionDigest(record) &&", "false &&"},
		disable("Expiry: a skipped run may hide a version", "internal/storage/records/expiry.go", "values[index].Exists"),
	}...)
}
