# No alert fired for one shard's outage while another shard committed

**Found by** a model-run test of the monitoring, on real processes.

**How it showed.** The orderers of a shard without the seat were split in two. None of its writes got a receipt for 170 s, and `CordonCollectionStalled` stayed silent.

**Cause.** A follower described its unordered batches as waiting for the next block. The other shard's blocks kept changing that text, and the alert needs a constant one.

**Fix.** The text names the last block that held one of this orderer's batches.

**Rejected.** Naming the oldest batch. Batches expire, so that text would change without progress too.

**Test.** `TestPendingWorkOfSplitShardIgnoresOtherShardsBlocks`.
