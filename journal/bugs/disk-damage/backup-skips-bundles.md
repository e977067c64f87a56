# A backup did not check an executor's bundles

- **Found by:** a model-run test of backups with disk faults.
- **Symptom:** A damaged `bundles` file replaced the good copy, and the backup verified. Six restores from such backups worked, since the executor repaired itself.
- **Cause:** The bundle log keeps the torn frames of earlier processes, so its frames alone do not show damage, and the check left it out.
- **Fix:** The check requires the log's synced range. If a changed segment has an invalid frame, it reads every kept bundle to which the synced value log points.
- **Cost:** While a segment has a torn frame, a backup reads the value log back to the oldest kept bundle. Damage makes a running executor quarantine its store, as it does when a filter asks for that bundle.
- **Test:** `TestVerifyFilesFindsEveryDamagedBundleAndIgnoresTornOnes`.
