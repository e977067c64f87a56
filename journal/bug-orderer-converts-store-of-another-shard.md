# An orderer converted another shard's store of v0.1.0

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Two orderers' stores were swapped at the upgrade. Both were converted before they were refused, and without a checkpoint
they were accepted. An orderer and an executor converted each other's stores too.

**Cause.** The check before the conversion read only block 1 and the collection IDs, which all shards share.

**Fix.** It also reads the cluster in the stored checkpoints, and looks for keys of the other role.

**Cost.** A few reads at the first start.

**Open.** Before its first checkpoint, the store has no record that names its cluster (`TestKnownBugStoreWithoutCheckpointFitsAnyShard`).
The sections of a follower's blocks could show it, but not a voter's, which has all sections. That was not attempted.

**Test.** `TestForeignStoreOfFormat1IsRefusedUnchanged`.
