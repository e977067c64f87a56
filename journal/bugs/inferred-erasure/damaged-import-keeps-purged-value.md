# Damaged import files outlived a purge

- **Found by:** a model-run test of erasure, which searched the nodes' files.
- **Symptom:** `data/incoming-ID` had a purged value while the executor reported its erasure.
- **Cause:** Files that failed their verification were deleted only by a later start or update.
- **Fix:** A base deletes them together with the genesis, before the report. A start no longer installs them beside a fetched base.
- **Cost:** None.
- **Test:** `TestErasureWaitsForSalvageAndDeletesTheImport`.
