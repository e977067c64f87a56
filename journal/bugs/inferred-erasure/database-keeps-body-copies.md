# An orderer's database kept ciphertext from before purges were allowed

- **Found by:** the model-written test that searches all of a node's files at each report. The manual listed it as a limit.
- **Symptom:** An orderer reported an erasure while its database had the ciphertext of the purged write.
- **Cause:** Until the company approves purgers, small batches are also written to the database. Only a collection from v0.1.0 had the database rewritten, and the rewrite left the write-ahead logs that Pebble recycles.
- **Fix:** Every collection waits for one rewrite, after the last block from before its purgers is erased. A rewrite also replaces every write-ahead log, and overwrites `LOG-TAIL`. At first it relied on later syncs for that, but each new log starts again at the first sector.
- **Limit:** The rewrite is not repeated if the members withdraw all purgers and later name some again.
- **Cost:** One compaction of the orderer's database for each collection with purges, also in a store of v0.3.0.
- **Tests:** `TestRewriteLeavesNoDeletedEntryInAnyFile`, `TestRewriteOverwritesLogTail` and `TestNoNodeReportsAnErasureWhileItHasTheValue`.
