# The snapshots of several collections filled a disk that held the store

- **Found by:** an independent model-run test of the [check for disk space](recovery-exceeds-disk-that-held-store.md).
- **Symptom:** An emptied executor exited with `no space left on device`. With six collections, its store had filled 90% of the disk.
  With a history of v0.1.0 that had 800 reads of 200 KB on one of two shards, it had filled 95%.
- **Cause:** Each collection compared only its own estimate with the free space. A checkpoint does not give the size of the other
  collections, of the replies in records of format 1, or of one shard's part of that history.
- **Fix:** Each page of records has the cost of the sender's whole store. The executor also skips a snapshot unless twice the part that it
  lacks fits. That figure is unverified, so it asks the other peers before it skips. The check of the certified estimate stays.
- **Cost:** One field in `RecordPage`. On a nearly full disk the checkpoint's record is fetched from every peer, and a small collection
  skips its snapshot while a large one is missing.
- **Later fixes:** [A peer that reports too little, and a disk that fills after the installation](../../repair-space.md#snapshots).
- **Tests:** `TestSnapshotsOfSeveralCollectionsFitFreeSpace`, `TestOnlyStoreCostOfEveryPeerRulesOutSnapshot` and
  `TestReportedStoreCostCoversPermanentFiles` fail without the fix. The first was an expected failure whose disk reported constant free space.
  It now subtracts a fetched history, and its limit is the same. On real processes with a tmpfs, both cases above fail before the fix and pass after it.
