# A reused idempotency key kept a purged value after the reported erasure

**Found by** a model-written review of the retention.

**Symptom.** A transaction returned a value, which was then purged. Its client reused the idempotency key, and the executors reported the erasure while the value was in their value logs.

**Cause.** The refusal extends the first outcome by writing it again, with its result. The report counted only the blocks through the base.

**Fix.** In every format, an executor scans the block records after its base for rewritten outcomes, and reports the erasure only below the oldest one. The scan reads the store,
so it covers restarts, fetched blocks and what v0.3.0 wrote. In format 4, a rewrite also omits a result from before the earliest position, so repeated reuse cannot delay the erasure for ever.

**Rejected.** Omitting the result in every rewrite would cost the first transaction's retries their receipt. A note written during execution would miss fetched blocks.

**Cost.** After each base and each start, an executor with a retention reads 26 hours of block records in the background, with at most half a core. We did not measure that at scale.

**Tests.** `TestErasureIsReportedOnlyAfterCopyOfOutcomeIsGone`, `TestRepeatedReuseOfKeyDoesNotPreventErasure`.
