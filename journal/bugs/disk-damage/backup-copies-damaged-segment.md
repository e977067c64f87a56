# A backup replaced its good copy with a damaged segment, and verified as intact

- **Found by:** a model-run test of backups with disk faults.
- **Symptom:** One bit of an orderer's open segment flipped between two backups. After the site's restore, the collection answered nothing.
- **Cause:** A backup hashed whatever it read, and `verify` opened only the Pebble database. Neither checked the store's own checksums.
- **Fix:** Before it sends anything, the node checks the synced frames of each changed segment and table, and the blocks of Pebble's changed
  files. Damage fails the run and starts the node's repair. `verify` runs the same check on every file, so it also finds what earlier releases copied.
  A damaged write-ahead log, which Pebble would take for a torn one, fails the run too.
- **Left out at first:** [An executor's bundles](backup-skips-bundles.md).
- **Cost:** A backup reads each changed file twice, and `verify` each chunk.
- **Test:** `TestDamagedSegmentNeitherReplacesABackupNorVerifies`, `TestBackupOfDamagedSegmentStartsTheRepair`,
  `TestCheckBackupFindsChangedByteInTableOrBlobFile` and `TestBackupOfDamagedLogFailsOnce`.
