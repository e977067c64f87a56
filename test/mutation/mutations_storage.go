package main

// storageMutations holds the checks of stored data.
var storageMutations = []mutation{
	disable("Store: synced bytes of logs and manifests", "internal/storage/kv/pebblekv/synced_prefixes.go", "actual != expected"),
	disable("Store: invalid sector at the end of the log tail", "internal/storage/kv/pebblekv/log_tail_recovery.go", "end < len(sectors) && sectors[end] == nil"),
	disable("Store: lost write in the log tail", "internal/storage/kv/pebblekv/log_tail_recovery.go", "slices.ContainsFunc(sectors, isLaterWrite)"),
	{"Store: log tail of another run", "internal/storage/kv/pebblekv/log_tail_recovery.go", "sector.tailID == s.tailID", "true"},
	{"Store: sync of the log tail", "internal/storage/kv/pebblekv/log_tail.go", "return t.file.SyncData()", "return nil"},
	{"Store: full sync for a backup", "internal/storage/kv/pebblekv/log_tail.go", "t.suspensionCount.Load() == 0", "true"},
	{"Store: bodies are written before their copies are deleted", "internal/storage/votelog/body_copies.go", "err = bodies.Write()", "err = nil"},
	{"Store: blob files before a compaction", "internal/storage/kv/pebblekv/blob_files.go", "addBlobFileNames(names, table)", "_ = table"},
	{"Store: blob files at the start", "internal/storage/kv/pebblekv/file_verification.go", "addBlobFileNames(names, table.TableInfo)", ""},
	{"Store: value blocks of a table", "internal/storage/kv/pebblekv/file_verification.go", "verifyValueBlocks(reader), ", ""},
	{"Store: checksum of a frame", "internal/storage/files/frame.go", "checksum == ComputeChecksum(payload)", "checksum|1 != 0"},
	disable("Store: checksum of a value", "internal/storage/records/log_read.go", "files.ComputeChecksum(buffer) != pointer.checksum"),
	disable("Store: synced length of the value log", "internal/storage/records/collection.go", "validEnd < c.recordedEnd"),
	{"Store: bundle of an unsynced block", "internal/storage/records/collection.go", "isIntact := payloadOffset < c.recordedEnd", "isIntact := true"},
	{"Store: sync of the log before its run", "internal/storage/records/runs.go", "err := c.syncLogs()", "err := error(nil)"},
	{"Store: a flush caches no older version", "internal/storage/records/runs.go", "entry.Version >= c.view.Load().maxRunPosition", "true"},
	disable("Store: layout of an imported table", "internal/storage/table/verify.go", "!bytes.Equal(o.buffer, data)"),
	{"State digest: covers the values", "internal/executor/statedigest/digest.go", "append(salted, value...)", "append(salted, 0)"},
	disable("Repair: not ready before the peers are reached", "internal/storage/records/repair.go", "f.kind != kindIndex"),
	{"Migration: sync before deletion", "internal/migrate/records.go", "return c.store.Sync(c.collection)", "return nil"},
}

func init() { mutations = append(mutations, storageMutations...) }
