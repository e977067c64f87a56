# The check of a backup accepted a changed byte in a table

**Found by** a model-run test of the operators' tools, and independently by a model-written test of the verification at a node's start, which shares this code.

**Symptom.** `CheckBackup` accepted a table of Pebble in which the value of an older version of a key was damaged. That backup replaced the previous one, and
`backup verify` called it intact. After a site's restore from it, all four orderers discarded their stores.

**Cause.** Pebble v2.1 moves such values to value blocks, and `ValidateBlockChecksums` reads every kind of block but those.

**Fix.** The check also reads each value block that the table's layout lists.

**Cost.** The check reads the rest of each table.

**Test.** `TestCheckBackupFindsChangedByteInOlderVersion`.
