// Package retention agrees on a collection's horizon, below which orderers delete its blocks.
//
// An orderer releases the blocks that are older than its company's retention, and that its cluster's stable checkpoint
// covers. The horizon passes a block only once every cluster of every member has released it. Each member's
// retention is therefore its approval, and the longest one applies.
//
// Invariants, with at most f faulty orderers in each cluster:
//
//   - f+1 honest orderers of every cluster of every member have released the blocks below an honest orderer's horizon.
//   - The horizon never decreases. Faulty orderers can neither raise it nor hold it back.
package retention
