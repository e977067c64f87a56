// Package prepare turns a collection's batches and committed blocks into plans. It verifies, decrypts and parses them,
// and prefetches their records. A streamed batch is prepared while the committee votes on it, so that its block has
// little left to do.
//
//	stage.go     schedules the jobs: blocks in order of height, then streamed batches
//	block.go     verifies a delivery, adopts its streamed batches, and plans it
//	streamed.go  holds uncommitted batches within their quotas
//	group.go     obtains the sessions of some submissions, and opens them
//	prefetch.go  warms the store's caches
//
// Invariants:
//
//   - A plan depends only on its committed block. A streamed batch is adopted only under the same digest, key epoch and
//     format, opening reads no record, and nothing that a prefetch read is kept.
//   - One job at a time opens uncommitted batches, and none starts while a block has one. Deriving their
//     sessions takes further jobs, which the quota of encapsulations bounds.
//   - Block.Plan runs in a job. All other methods run on the event loop.
package prepare
