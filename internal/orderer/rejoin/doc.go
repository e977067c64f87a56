// Package rejoin lets an orderer with an empty disk vote again in a time that does not grow with the history.
// docs/internals/catch-up.md has its rules and their safety argument.
//
// An AnchorFetcher gets a recent block of each collection, its anchor, from the other orderers of the cluster.
// The orderer then starts as if it had stopped at those blocks. A Backfill fetches the earlier ones meanwhile.
// RequestAnchor gets a later anchor for a log whose next block the retention has deleted.
//
// Invariants:
//
//   - An anchor is committed, and so is a block at least ledger.BatchLifetimeBlocks heights above it.
//   - A backfilled block is the parent of the lowest stored one, so the stored blocks have no gap.
//   - Every part of a block is verified before it is stored.
package rejoin
