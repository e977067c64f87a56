# A call of a removed function stalled healthy shards during an outage

**Found by** an independent model-run test of an earlier fix, before its release.

**Symptom.** While one shard's executors were down, one such call stopped the collection on the other shard.

**Cause.** The [final refusal of a call](../retry-identity/call-both-refused-and-applied.md) is a transaction on all shards.

**Fix.** The SDK sends it only after every shard of the caller's company has answered an outcome query. A shard that fails
between the two still makes the replying one wait, as with any cross-shard transaction.
[A partner's outage](rejected-call-stalls-partner-shard.md) needed another fix.

**Cost.** One more round trip for that refusal.

**Test.** The outage at the end of `TestSDK`. The original script passes.
