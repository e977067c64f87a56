# The backup of an executor that was being rebuilt exported a state that never existed

- **Found by:** a model-run test of backups during state transfers. No release had the bug.
- **Symptom:** `node backup`, `verify` and `export` succeeded. The export named position 0, and had a part of the records of much later positions.
- **Cause:** A transfer stores blocks in descending order, and the progress last. For position 0, the export looked for an added member's genesis by the first block, and without one it read the latest versions.
- **Fix:** One check decides whether a store can tell the state at a position: it has no gap, no base above that position, and no block without a progress. The export applies it to the backup.
  A running executor applies it after the copy, and treats a collection that fails like [one without its genesis](missing-genesis-refuses-all-collections.md).
- **Cost:** None.
- **Test:** `TestOfflineScanRefusesAStoreInItsFirstStateTransfer`.
