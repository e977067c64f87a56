# A node could not recover on a disk that held its whole store

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** An emptied executor whose store fills 80% of its disk exited at every start with `no space left on device`. So did an
  orderer at 60% after the loss of Pebble's manifest.
- **Cause:** An executor keeps a fetched snapshot until the history, which has the same values, is complete. An orderer keeps the
  damaged store's segments while it fetches the log again.
- **Fix:** An executor skips the snapshot unless the free space is twice the cost of the snapshot and of the missing blocks.
- **Cost:** On such a disk it executes only once it has the whole history.
- **Later fixes:** [The orderer](kept-store-fills-orderer-disk.md), and
  [the snapshots of several collections](snapshots-of-several-collections-fill-disk.md).
- **Test:** `TestExecutorFetchesSnapshotOnlyIfItFitsBesideTheHistory`. The original script passes for the executor.
