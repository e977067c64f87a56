# A retry with reordered operations applied twice

**Found by** the model-written promise check of v0.1.0. The manual then described it as a limit.

**Symptom.** `add x, add y` and `add y, add x` under one idempotency key both applied if x and y lay on different shards.

**Cause.** Only the shard of the first written key had the outcome record.

**Fix**, from format 2. Every shard that a transaction may write stores the record. A transaction checks its replying shard and
the written shards whose values it waits for anyway. Single-shard transactions are unchanged.

**Cost.** A cross-shard transaction stores one more outcome record for each further shard that it writes. The effect on
throughput was not measured.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Keep the record on the shard of the idempotency key, which detects every reuse | Most single-shard transactions become cross-shard. With one of two clusters down, 10 of 16 writes to the running shard failed, against 0 of 16 |
| Check every written shard | The replying shard then waits for a shard that it only overwrites, and `TestLaggingShardAgreesOnRetriesAtTheExpiry` fails |

A key that is reused for records on other shards is [a separate bug](reused-key-executes-on-other-shard.md).

**Test.** `TestReusedKeyIsRefusedOnEveryWrittenShard`.
