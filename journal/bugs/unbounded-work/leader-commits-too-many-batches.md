# One proposal of a faulty leader stopped a shard permanently

**Found by** an independent model-run test of the core, with a proxy that held one orderer's key.

**Symptom.** Honest voters committed a block with 2,048 cross-shard batches and one remote batch. The other shard's filters refused it.
After a restart, all four of that shard's orderers set their stores aside as corrupt, and its confirmed records could not be read.

**Cause.** Voters applied `MaxBatchesPerBlock` to the batches that they hold and to the remote ones separately. Every later stage applies it to a
shard's section and the cross section together. The header's limits of bytes and transactions already cover the whole block.

**Fix.** A voter refuses a block whose held and remote batches together exceed the limit. An honest leader never proposes one.

**Cost.** None.

**Test.** `TestBatchLimitCoversHeldAndRemoteBatchesTogether`.
