# A shard that is restored from older backups stops the company's other shards

**Open.** Found by a model-run test of restores, on v0.3.0.

**Symptom.** All nodes of a cluster without the seat were restored from backups that lacked one write. After one cross-shard read, the intact shard answered nothing, also after a restart.

**Cause.** Only the lost cluster stored that write, so it cannot pass that block. Its loss exceeds the fault bounds. The seat still orders the cross-shard read, and the intact shard waits for the other's values.

**Test.** `TestKnownBugRestoredShardStopsOtherShards`.
