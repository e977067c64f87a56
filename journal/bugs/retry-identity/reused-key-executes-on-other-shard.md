# An idempotency key that was reused on other shards executed again

- **Found by:** the model-written promise check of v0.1.0.
- **Symptom:** A retry with changed operations paid twice, if it checked none of the first transaction's shards.
- **Cause:** A shard sees neither the transactions nor the outcomes of another shard's section.
- **Fix:** For a key that the caller chose, the SDK queries the unchecked shards. If one has an outcome, a small transaction stores a
  [fence](../coupled-progress/rejected-call-stalls-partner-shard.md) on the replying shard. The reuse then gets an ordinary receipt with
  `idempotency_key_reused`, which stays final during a later outage.
- **Cost:** One round trip and up to one query per shard, for every write through the gateway and every SDK write with a chosen key and
  without `IsFirstAttempt`. While another shard is down, such a write takes about 1 s longer. The table is from two runs of
  `BenchmarkGateway` for each version, with four shards, on a 32-core machine with a load average of 150 to 200.

  | Through HTTP | Before | After |
  |---|---|---|
  | Median latency of an add, ms | 30 and 34 | 65 and 84 |
  | Transactions per second, 64 callers | 921 to 1,151 | 351 to 553 |
  | Transactions per second, 1,024 callers | 6,778 to 11,009 | 2,860 to 4,588 |

- **Tests:** `TestSDK/key_reused_on_another_shard` and the outage after it fail without the fix. The promise check now also accepts
  this refusal when the key's owner is on another shard.

## What stays open in format 2

Format 3 closes both cases: [one shard owns each key](../../key-ownership.md). The search now also waits for a silent shard.

Two concurrent uses both execute, and so does a reuse while the first shard does not answer. `TestReusedKeyIsRefusedWithoutCommonShard`
shows that the executors alone do not detect it.

While shard A is stopped, shard B must execute a new key and refuse one that A has used. B has the same inputs in both cases,
unless it receives every key of A. So at most two of these hold: every reuse is refused, a shard works while another is stopped, and
a single-shard transaction stays on its shard. The designs below give up the second or the third.

| Design | Consequence |
|---|---|
| Keep the outcome on the shard of the key. [Tried](reordered-retry-applies-twice.md) | 10 of 16 writes to the running shard failed during an outage |
| Put every write in the cross section, and fence its key on all other shards. Not implemented | Every shard decrypts every transaction and stores every key, so more shards add little capacity, and private batches leave their cluster |
