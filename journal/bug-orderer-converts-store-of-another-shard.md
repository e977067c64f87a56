# An orderer converted another shard's store of v0.1.0

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Two orderers' stores were swapped at the upgrade. Both were converted before they were refused, and without a checkpoint
they were accepted. An orderer and an executor converted each other's stores too.

**Cause.** The check before the conversion read only block 1 and the collection IDs, which all shards share.

**Fix.** It also reads the cluster in the stored checkpoints, and looks for keys of the other role. Without a checkpoint it reads the blocks of
epoch 0: a voter stored the certificate and every section, a follower only its shard's, and both their own company's attestations.

**Cost.** A few reads at the first start. Without a checkpoint, up to 256 MiB of each log.

**Open.** Stores that differ in none of these, such as those without a block or of one cluster, name no owner
(`TestKnownBugStoreWithoutBlockFitsAnyShard`). Blocks of later epochs are not inspected.

**Tests.** `TestForeignStoreOfFormat1IsRefusedUnchanged`, `TestStoreWithoutCheckpointFitsOnlyItsCluster`. Both original scripts pass. With the
block check forced on, both fixtures of v0.1.0 still opened.
