// Package mempool holds a collection's batches from their origin until they are ordered.
// docs/internals/batches.md has its rules and their safety argument.
//
// The outbox offers this orderer's batches. At a voter, the pool holds what the
// leader may order, and watches that it does. A single-shard batch of a private
// collection from another cluster is remote: it stays in that cluster's shard pools,
// and voters get only its summary with availability votes. A large or busy single-shard batch of a shared
// collection travels in its lane: the files lane_*.go connect package lanes to the outbox, the shard pool and the pool.
//
// Invariants:
//
//   - No block that passes CheckBlock repeats a batch of one of its ancestors.
//   - Unless IsExempt holds, a batch is verified before CheckBlock accepts its body, or an availability vote or a report covers it.
//   - A batch is synced before an availability vote or a report covers it, and verified before it is proposed or forwarded.
//   - A batch with this orderer's availability vote or report is kept until it is ordered or can no longer be.
//   - Each sender has its own quota, so a faulty one displaces nothing of another.
package mempool
