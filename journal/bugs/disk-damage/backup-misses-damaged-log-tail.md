# Damage after an executor's last sync passed a backup, and the export omitted records

- **Found by:** a model-run test of backups with disk faults. Version 0.3.0 has the bug too.
- **Symptom:** The backup replaced a good one and verified. The export named position 40, and had 9 of 40 records.
- **Cause:** The report named the position in memory, and the check covered only the log's recorded synced part. Opening the copy took the damage for a torn write.
- **Fix:** A report syncs the blocks that it names, so the check covers them. An export refuses a store that ends before its position, which covers earlier backups.
- **Limit:** `verify` still calls such an earlier backup intact. An executor refuses to start if a restore's plan relies on the missing blocks.
- **Cost:** A sync of each collection per backup.
- **Tests:** `TestReportedBlocksCountAsSynced` and `TestOfflineScanRefusesAPositionThatTheStoreLacks`.
