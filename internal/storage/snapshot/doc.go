// Package snapshot holds the rules of snapshots on which all executors of a cluster must agree. It does no I/O;
// package records computes and installs snapshots. docs/internals/state-transfer.md has the design and its safety argument.
//
//	schedule.go  decides at which checkpoints a snapshot is taken and certified
//	chunk.go     encodes entries, ends chunks and computes the root
//	tombstones.go  decides which deleted keys a base omits
//
// Invariants:
//
//   - The schedule and the chunks are functions of the log. Every constant here is part of format 2.
//   - The cost of all snapshots is at most 4/3 times the cost of the log.
package snapshot
