# Unread damage and one replaced disk stopped a cluster

**Found by** a model-written reading of the journal, and reproduced by an independent model-run test.

**Symptom.** Two executors each had one flipped bit, at different offsets. The third was emptied while every node was ready. Its
state transfer read both bits, both sources discarded their state, and all three waited for each other for good.

**Cause.** A repair discarded far more than the damaged bytes: the whole store in v0.1.0, and later a segment with all following ones.
An executor without one genesis table also served none of the others.

**Fix.** Discarded segments and tables stay as salvage, also across a quarantine of the whole store, and their intact records and chunks
are served. A page may end at a record that its sender lacks, and the receiver then asks the next peer. An incomplete genesis is served too.

If no copy of a block is left, `cordon node replay` makes the cluster execute the orderers' log again. That takes a command, because
an executor's request for old blocks would be a channel out of the firewall.

Refusing only the request that meets the damage was considered and rejected. A start, a transaction and the scrub find damage too, and
two executors can find it at the same time.

**Cost.** The discarded files stay on disk until a later checkpoint. Indexing one reads it into memory.

**Tests.** `TestTwoDamagedStoresAndOneEmptyDiskLoseNothing` and `TestFilesOfQuarantinedStoreRestoreTheCluster`; for the replay,
`TestClusterComputesLostStateAgainFromTheLog` and `TestReplayRecoversBlocksThatEveryExecutorLost`. The case flips bits
in Pebble's tables, which no longer hold records, so it was ported to the `values` files. The port fails without the fix, and passes with it.
