# `backup verify` ignored the report that a restore reads

- **Found by:** a model-run test of off-site copies.
- **Symptom:** A backup with a changed byte in `report.json` was `intact`, and `company restore` refused it.
- **Cause:** No hash covers that file, and `verify` read only the manifest's copy of the report.
- **Fix:** `verify` compares the two, and `company restore` reads a backup directory's report from its manifest.
- **Cost:** At first, `verify` failed after [a backup that was killed between the two files](../interrupted-commands/killed-backup-fails-verify.md).
- **Test:** `TestBackupWithChangedReportDoesNotVerify`.
