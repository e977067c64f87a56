# An orderer converted another shard's store of v0.1.0

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Two orderers' stores were swapped at the upgrade. Both were converted before they were refused, and without a checkpoint
they were accepted. An orderer and an executor converted each other's stores too.

**Cause.** The check before the conversion read only block 1 and the collection IDs, which all shards share.

**Fix.** It also reads the cluster in the stored checkpoints, and looks for keys of the other role. Without a checkpoint it reads the blocks of
epoch 0: a voter stored the certificate and every section, a follower only its shard's, and both their own company's attestations.

**Cost.** A few reads at the first start. Without a checkpoint, up to 256 MiB of each log.

**Within a cluster.** A voter of v0.1.0 stored its own attestation with each block, and f others. An orderer therefore refuses a voting record
if one of the last 4,096 blocks, within 256 MiB, lacks its own. It stops at its last recovery batch, since it may have been restored from a peer's
backup (`TestVotesOfFormat1FitOnlyAnAttester`).

**Undetectable.** Stores that differ in none of these name no owner, and no check can refuse them:
v0.1.0 provisions every orderer with the same entries, a voting record holds only certificates that all voters share, and two voters
that attested all of each other's blocks store the same attestations. A refusal of such bytes would also hit their owner. Every
converted voting record therefore [counts as a copy](../../old-disks-and-false-data.md#what-is-fixed).
Blocks of later epochs are not inspected.

**Tests.** `TestForeignStoreOfFormat1IsRefusedUnchanged`, `TestStoreWithoutCheckpointFitsOnlyItsCluster`. Both original scripts pass. With the
block check forced on, both fixtures of v0.1.0 still opened.
