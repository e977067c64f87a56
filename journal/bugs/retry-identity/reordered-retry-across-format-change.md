# A reordered retry applied twice if v0.1.0 had executed the first attempt

**Found by** an independent model-run test of an earlier fix, before its release.

**Symptom.** `put x, add y` before the format change and `add y, put x` after it both applied under one idempotency key.

**Cause.** Format 1 stored the outcome only on x's shard, which the retry only overwrites and so did not check.

**Fix.** Outcomes of format 1 are checked on every written shard.

**Cost.** In a collection that started in format 1, the replying shard also waits for the shards that a transaction only overwrites.

**Test.** `TestFormat1OutcomeIsCheckedOnEveryWrittenShard`. The original script passes.
