# A valid receipt named a client that had signed nothing

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** A read-only client put the treasurer's public key into its credential and submitted a transfer. It saved the reply's
proof without the result, and `cordon receipt verify` printed `valid receipt` with the treasurer's key.

**Cause.** The reply "not executed" committed to the claimed key and the copy's position exactly as a final reply did.

**Fix.** In format 2 the commitment includes whether the reply is final, and `VerifyProof` accepts only final ones. Replies of
format 1 cannot change. Their proofs of a request must now disclose a final result or a dependency entry, which only an executed transaction has.

**Cost.** A genuine receipt of v0.1.0 that discloses the request and neither no longer verifies, since it cannot be told from a forgery.

**Test.** `TestOnlyExecutedTransactionHasValidProof`, for both formats. The original script passes.
