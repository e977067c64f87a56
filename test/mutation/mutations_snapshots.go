package main

// listSnapshotMutations returns the checks of snapshots, and of reads while history is missing.
func listSnapshotMutations() []mutation {
	const store, executor = "internal/storage/records/", "internal/executor/"
	const read = store + "history_read.go"
	return []mutation{
		disable("Snapshot: root of the chunk list", store+"snapshot_receiver.go", "!hasRoot(list, certified)"),
		disable("Snapshot: hash of a received chunk", store+"snapshot_receiver.go", "!r.list.hasChunkHash(index, chunk)"),
		disable("Snapshot: complete before its installation", store+"snapshot_receiver.go", "slices.Contains(r.isWritten, false)"),
		disable("Snapshot: hash of a served chunk", store+"snapshot_reader.go", "!bytes.Equal(hash[:], r.hash)"),
		disable("Snapshot: no later version", store+"snapshot_scan.go", "v.entry.Version > s.snapshot.Position"),
		disable("Snapshot: every revocation", store+"snapshot_scan.go", "string(entry.Key[1:]) == CumulativeKey"),
		{"Snapshot: every unexpired outcome", store + "snapshot_scan.go", "< s.snapshot.LogSeconds", "<= s.snapshot.LogSeconds"},
		{"Snapshot: reads fetched history", store + "snapshot_scan.go", "current.getHistoryLogEnd()", "0"},
		disable("Snapshot: merges keep its outcomes", store+"expiry.go", "expirySeconds >= kept.GetLogSeconds()"),
		disable("Snapshot: earlier version in the gap", read, "i.omittedCount > 0"),
		disable("Snapshot: expired record in the gap", read, "maxPosition < gap.Snapshot.GetPosition()"),
		disable("Snapshot: vector or load record in the gap", read, "maxPosition <= gap.Last.GetPosition()"),
		disable("Snapshot: block record in the gap", read, "r.view.mayNameMissingBlock(l.key)"),
		disable("Snapshot: summary in the gap", read, "bytes.Compare(key[1:], lastMissingKey) <= 0"),
		{"Snapshot: a scan's charge for omitted versions", read, "return v.gap.merged.omittedCount, true", "return 0, true"},
		{"Snapshot: sync of history before the gap shrinks", store + "history_gap.go", "c.syncAndRecordEnd()", "error(nil)"},
		{"Snapshot: a repair undoes its installation", store + "repair.go", "uint64(written.End) <= logEnd", "written.End >= 0"},
		{"Snapshot: an interrupted repair", store + "collection.go", "c.view.Load().getHistoryLogEnd()", "0"},
		{"Snapshot: not ready without the history", executor + "snapshots.go", " && p.getHistoryGap() == nil", ""},
		{"Snapshot: kept until the next is stable", executor + "maintenance.go", "min(certified.GetHeight(), cmp.Or(uninstalledBase, certified).GetHeight())", "cmp.Or(height)"},
		{"Snapshot: the history starts at its block", executor + "statesync/history.go", "s.missing.Last.Digest", "digest[:]"},
		disable("Snapshot: a late root equals the certified one", executor+"statesync/snapshots.go", "!bytes.Equal(computed.Root, target.Root)"),
	}
}

func init() { mutations = append(mutations, listSnapshotMutations()...) }
