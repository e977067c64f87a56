// Package table writes and reads immutable files of sorted entries. A point read costs one read of
// about 2 KiB, because the indexes and filters above the data stay in a Cache.
//
// A table is a sequence of the checksummed frames of package files:
//
//	(data block... index block)...  root index  key filter page...  prefix filter page...  footer
//
// A data block holds entries in the order of kv.CompareEntries. Each is four uvarints (the length of
// the prefix shared with the previous key, the length of the rest of the key, the length of the
// value, and the version), the rest of the key, and the value. An index block locates up to 128
// data blocks by their last entries, and the root index locates the index blocks likewise. The
// optional filters are described in filter.go.
//
// Invariants:
//
//   - A table's bytes are a function of its entries, and of whether it has filters.
//   - No byte is used before its checksum is verified, and no file content causes a panic.
//   - No error contains a key or a value.
package table
