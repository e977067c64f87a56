// Package files is a node's flat directory of append-only files, on disk or in memory, and the
// checksummed frames that those files consist of. The simulator runs production storage code on
// the in-memory directory, which can lose unsynced bytes.
//
// Invariants of every implementation:
//
//   - Create, Remove and Truncate are durable when they return.
//   - After a crash a file has every byte that was appended before a successful Sync began. What
//     follows those bytes is arbitrary, and independent of every other file.
//   - A file that is missing, too short or unreadable gives ErrCorrupt.
//   - No error contains file contents.
package files
