# A value of v0.1.0 stayed in the executor's Pebble table

- **Found by:** a model-run test of erasure, which searched the nodes' files.
- **Symptom:** The value was in a `.sst` file long after the reported erasure.
- **Cause:** The conversion excises the old entries. Pebble keeps a whole file if any other key in it remains.
- **Fix:** A start that finds such a table rewrites the database before the node runs, which also covers stores that earlier releases converted.
- **Rejected:** A plain manual compaction. By Pebble's source, it skips a table in the last level that nothing overlaps. The rewrite first adds two keys that enclose all others.
- **Cost:** One compaction of the executor's metadata.
- **Test:** `TestRewriteLeavesNoDeletedEntryInAnyFile`.
