# Blocks of v0.1.0 stayed in the orderers' blob files

- **Found by:** a model-run test of erasure, which searched the nodes' files.
- **Symptom:** 9.6 MB of purged ciphertext remained after the reported erasure.
- **Cause:** The report covered only the segments. Pebble deletes a blob file with its last reference, which may belong to another collection.
- **Fix:** A collection that began in format 1 reports no erasure until its last such block is pruned and the database is rewritten, with every blob file.
  Each purge follows those blocks, so one rewrite suffices.
- **Cost:** One compaction of the whole database for each such collection with purges, in the background. It waits for as much free space as the database has.
- **Test:** `TestRewriteLeavesNoDeletedEntryInAnyFile` covers the rewrite. `TestNoNodeReportsAnErasureWhileItHasTheValue` covers the orderer's use of it, which [now applies to every collection](database-keeps-body-copies.md).
