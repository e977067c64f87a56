// Package submission implements the encrypted requests and replies that pass
// between clients and executors. It does no I/O and starts no goroutine.
// Orderers and filters must not import it. docs/internals/encryption.md describes the format.
//
// Invariants:
//   - Every verdict and reply byte is a function of the submission, the block
//     and the outcome. Caches change only the cost.
//   - A short-lived key signs every byte of a submission, which the orderers verify. A transaction is
//     admitted only if the credential's key has certified that key for the collection and the block's time.
//   - A reply's commitment depends on the whole submission, so no reply to
//     another one verifies, even from a holder of the session key.
//   - One encapsulation protects at most ledger.BytesPerEncapsulation of requests and results.
//   - A reply that says "not executed" discloses no record and no dependency position, and no proof of it verifies.
//   - Only the key of a block's epoch decrypts its submissions.
//   - No function panics on bad input, and no error contains record contents.
package submission
