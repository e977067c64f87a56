# After the upgrade, an emptied executor could not recover on a disk that held its store

- **Found by:** an independent model-run test of the [check for disk space](recovery-exceeds-disk-that-held-store.md).
- **Symptom:** With a history that v0.1.0 had written, on a disk that the store fills to 80%, the executor exited at every start with
  `no space left on device`.
- **Cause:** The check took the log's cost for its size, but batches of format 1 cost an eighth of their size.
- **Fix:** If the collection began in format 1 and the executor has no block of format 2, the check adds an upper bound on the other
  seven eighths, from the checkpoint's header. No stored or signed value changes.
- **Cost:** The header does not tell when the upgrade was. If most of the history has format 2, the executor skips the snapshot
  unless it has space for about four times the history, instead of twice.
- **Later fix:** The estimate assumes shards of equal size, and omits the reply bundles in records of format 1.
  [The size of a peer's store](snapshots-of-several-collections-fill-disk.md) covers both.
- **Test:** `TestMissingCostCountsWholeBatchesOfFormat1`. The original script passes.
