# The check of a backup accepted a changed byte in a table

**Found by** a model-written test of the verification at a node's start, which shares this code.

**Symptom.** `CheckBackup` accepted a table of Pebble in which the value of an older version of a key was damaged. A node restored from that backup
would discard its store when it read the value.

**Cause.** Pebble v2.1 moves such values to value blocks, and `ValidateBlockChecksums` reads every kind of block but those.

**Fix.** The check also reads each value block that the table's layout lists.

**Cost.** The check reads the rest of each table.

**Test.** `TestCheckBackupFindsChangedByteInOlderVersion`.
