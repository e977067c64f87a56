# A shard that is restored from older backups stops the company's other shards

Found by a model-run test of restores, on v0.3.0. The surviving shards' writes can now be read. **The stall remains:** it has no fix for the keys that depend on the lost write, and follows from the design for the others.

**Symptom.** All nodes of a cluster without the seat were restored from backups that lacked one write. After one cross-shard read, the intact shard answered nothing, also after a restart.
`company restore` ended that, but abandoned the intact shard's later writes. The manual said to keep them in a backup, and no command could read that: `backup export` used the lost shard's position.

**Cause.** Only the lost cluster stored that write, so it cannot pass that block. Its loss exceeds the fault bounds. The seat still orders the cross-shard read, and the intact shard waits for the other's values.

**Why no fix exists for a key that a cross-shard transaction writes.**

1. A cross-shard transaction may write on the intact shard what it reads on the lost one. Every later result with that key depends on it.
2. The lost shard's value at that position follows from a confirmed write that no machine has. Any value that the intact shard assumed could contradict that receipt.
3. It cannot skip the transaction either. To the intact shard, a lost cluster looks like one that is down, and that one would execute its part on its return.
4. The seat cannot avoid the transaction. It may order one between the loss and the time at which any node could notice it.

Only the company's authority can declare the write lost, which is what `company restore` does.

**Why the other keys stop too.** Keys are declared, so a transaction on other keys has a right answer. But a shard executes its blocks in order, and a checkpoint certifies its whole state.
Answering past a block that never completes would need another design of execution, checkpoints and state transfer, for a loss beyond the fault bounds. A model-written review pointed out that this is a choice, and no impossibility.

**Not built.** Skipping only reads, or refusing cross-shard transactions while a shard lags. Both would pass the original script, and by points 1 and 4 leave the stall to the next write or a slightly earlier read.

**Fix.** `backup export --single-shard` writes one shard's records at its backup's own position.

**Tests.** `TestRestoredShardStopsOtherShardsAtTheFirstCrossShardTransaction` asserts the boundary: the intact shard works until that transaction, and gives no answer after it.
`TestSurvivingShardsLaterWritesAreExportedBeforeTheRestore` requires the later write in the export, and working shards after `company restore`. The original script's last step cannot succeed, so its port requires the same.
