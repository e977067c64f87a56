// Package records stores an executor's state: every version of each record, the block records, the
// bundles that may still be needed, and each collection's genesis. docs/internals/storage.md has the formats.
//
// Collections share only caches. Each one consists of:
//
//	log.go        the value log, which holds every batch once and is never rewritten
//	memtable.go   a hash index of the end of that log, rebuilt from the log at a start
//	runs.go       sorted runs that index the rest; maintenance.go writes and merges them
//	genesis_*.go  sorted tables of the records at position 0
//	bundles.go    a second log, whose old segments are deleted
//	history_*.go  a snapshot from the peers, which stands in for the blocks before it until they are fetched
//	base.go       a snapshot that replaces the genesis and the blocks before it for good; prune.go deletes those
//	salvage.go    the files that repair.go has discarded, until the peers have supplied their content again
//
// read.go and iterator.go combine these parts, and snapshot_*.go compute, serve and receive snapshots.
// snapshot_window.go sorts their values through a temporary file.
// The kv.Store holds only the entries of keys.go.
//
// A record's version is the log position of its write. Position 0 is the genesis, and a delete is a
// tombstone version. The package does not know which positions are complete: callers read only at
// positions through which they have written every version, and write a progress record with or
// after the data that it covers.
//
// Invariants:
//
//   - A crash keeps a prefix of a collection's batches, which includes all that were synced.
//   - An entry of the kv.Store refers only to synced bytes, so any loss of those is kv.ErrCorrupt.
//   - A Store modifies a collection's files only once it writes to that collection, or to build its index again.
//   - A Store starts no goroutine, and its files are a function of the calls that it gets.
//   - No error contains a key or a value.
package records
