// Package export reads the state with which a new member of a collection starts: that after its join block.
//
// Invariants:
//
//   - An export is a function of the log and the shard, so every member's executors compute the same one.
//   - A later block has the same writes on an export as on the store that it came from.
//   - An export has no result of an earlier transaction, no staged value and no source of a replaced contract.
package export
