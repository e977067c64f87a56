# A reused idempotency key replaced an applied payment's outcome

**Found by** an independent model-run test of an earlier fix, before its release.

**Symptom.** The retry of an applied payment got a valid `idempotency_key_reused`.

**Cause.** The [fix for reordered retries](reordered-retry-applies-twice.md) stored an outcome on shards that it did not check.
The tests' models had been changed to overwrite likewise.

**Fix.** Such a shard loads its own record, and stores the copy only if there is none. No other shard waits for that. Both models
again never replace an outcome.

**Cost.** One more lookup on that shard. If its load budget excludes the record, it stores no copy, so a reordered retry may execute.

**Test.** `TestUndetectedReuseKeepsTheFirstOutcome`. The original script passes.
