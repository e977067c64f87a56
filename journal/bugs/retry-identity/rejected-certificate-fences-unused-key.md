# An unused idempotency key was refused as reused

**Found by** an independent model-run test of the clients.

**Symptom.** While only another shard's orderers rejected a revoked certificate, a write with a new key got `idempotency_key_reused`, and so did
the reissued profile's retry.

**Cause.** The SDK's search for a reused key took every `unauthorized` for an outcome that the profile may not read, and stored a fence.

**Fix.** Executors refuse the query for such an outcome, whereas they do not execute that of an invalid credential. Only the refusal counts as a use.

**Cost.** None.

**Tests.** `TestRejectionByAnotherShardIsNoUseOfAKey`. `TestSDK/key_reused_on_another_shard` covers the unreadable outcome.
