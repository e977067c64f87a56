# The salvage of a restore blocked every later erasure

- **Found by:** a model-run test of erasure, which searched the nodes' files.
- **Symptom:** After a restore that lost 800 blocks, a purged value stayed in the executors' salvage.
- **Cause:** A salvaged segment was deleted only once the log had reached its highest block, even an abandoned one.
- **Fix:** Once a base is installed, blocks that their headers show to be abandoned no longer count. Deleting salvage repeats the check for an erasure.
- **Rejected:** Capping every segment at the restart's height. Later salvage may be the last copy of the new blocks.
- **Cost:** With a retention of versions, the abandoned transactions leave the executors with the first base after the restore.
- **Test:** `TestErasureWaitsForSalvageAndDeletesTheImport` and `TestOnlyAbandonedBlocksOfSalvageAreErasable`.
