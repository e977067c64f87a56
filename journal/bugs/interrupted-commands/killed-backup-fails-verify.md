# A killed backup failed `verify`, although it restored

- **Found by:** the model that made `verify` [compare the report](../disk-damage/verify-ignores-damaged-report.md).
- **Symptom:** After a kill between the manifest and `report.json`, `verify` called the report damaged. A plan from that file would have relied on the previous backup's limits.
- **Cause:** Two files cannot be replaced atomically, and an outdated report looked like a damaged one.
- **Fix:** A run removes the report before it replaces the manifest, so the file is right or absent. `verify` writes an absent one from the manifest.
- **Cost:** One more sync. On a read-only volume, `verify` still fails, and says to pass the directory itself to `company restore`.
- **Test:** `TestUpdateThatIsKilledWhileItCommitsLeavesAVerifiableBackup`.
