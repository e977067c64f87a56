// Package plan computes everything about a decrypted block that does not depend on records: which transactions are
// admitted, which keys they declare, their shares of the block's steps and writes, and each shard's slice of the cross
// section.
//
// Invariants:
//
//   - A plan is a pure function of the block and of the clients that were revoked before it.
//   - All shards and companies number the keys of a cross section alike.
//   - A Block is immutable and safe for concurrent use.
package plan
