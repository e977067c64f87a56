# A retry stored purged values again

**Found by** a model-run test of erasure.

**Symptom.** A client repeated a large cross-shard write after its records were purged, and got its first receipt. The executors reported the erasure while both shards held the plaintext.

**Cause.** A shard stored staged values without looking for an outcome of their idempotency key.

**Fix.** In format 4 it stores none if it has that outcome, a repeated claim, or [a claim from before its last purge](abandoned-staging-delays-report.md). For format 3, [the scan after a base](reused-key-delays-erasure.md) finds staged values whose transaction did not execute after that base.
Their key does not name the outcome, so a shard with a purge then reports no erasure until the next base.

**Failed attempt.** The first version counted staged values from their own block on. A model-run test showed that ordinary large writes then withdrew the report while they were in flight.
They now count once their transaction has loaded them without executing, or once they have expired. The first report of a base waits for that decision.
It also overlooked that the shard with a claim stores no outcome. That shard saw no execution, and in format 4 it staged a retry's values again.

**Rejected.** Looking the outcome up in the base: a base omits the outcomes that expire within the retention.

**Cost.** One more lookup per staged part. In format 3, an abandoned staging, or a refused one at the shard of its claim, also delays the report.

**Test.** `TestErasureIsReportedOnlyAfterStagedValuesOfRetryAreGone`, in both formats and with restarts. `TestStagedValuesInFlightWithdrawNoErasureReport`.
