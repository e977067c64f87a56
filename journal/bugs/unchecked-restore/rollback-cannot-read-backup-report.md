# After a rollback, v0.3.0 could not restore a backup that v0.4.0 had taken

**Found by** a model-run test of upgrades.

**How it showed.** A collection had a purge. `company restore` of v0.3.0 failed with `unknown field "purges"` in the backup's `report.json`.

**Cause.** The report lists purges, so that [a restore does not undo them unnoticed](../../../docs/recovery.md), and v0.3.0 parses it strictly.

**Fix.** An executor's report file has the purges and the lowest checkpoint encoded in the field `header`, which v0.3.0 knows and reads only from an orderer's report.
A restore with v0.3.0 ignores them, as it does with its own backups. The first attempt only added new backups to the rollback's steps, which left the kept copies unreadable.

**Test.** `TestReportFileHasOnlyFieldsOfPreviousRelease`.

**Rejected.** Omitting the purges until format 4 would let a restore from the report alone undo them. A second file could be left behind, with the same effect.
