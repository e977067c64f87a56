# A backup that met a damaged manifest started no repair

**Found by** a model-run test of the operators' tools.

**Symptom.** One bit flipped in a running node's Pebble manifest. Every backup then failed with `unexpected EOF`, and the node stayed ready with a store that its next start would discard.

**Cause.** Only the check of a finished copy reported damage. A failure to make the copy could be the store's or the copy's, and was taken for neither.
Pebble also copies a shortened manifest without an error.

**Fix.** `WriteBackup` verifies the synced bytes of the store's manifests. If the copy lacks a file or has an invalid one, it also verifies the store's tables and blob files.
It reports corruption only on that evidence, and the node then repairs itself.

**Cost.** A backup reads the manifests once more.

**Tests.** `TestBackupOfDamagedManifestStartsTheRepair`, `TestBackupReportsDamageToFileOfOpenStore` and `TestFileMissingFromCopyIsNoDamageToStore`.
