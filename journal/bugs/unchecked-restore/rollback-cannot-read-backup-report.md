# After a rollback, v0.3.0 could not restore a backup that v0.4.0 had taken

**Found by** a model-run test of upgrades.

**How it showed.** A collection had a purge. `company restore` of v0.3.0 failed with `unknown field "purges"` in the backup's `report.json`.

**Cause.** The report lists purges, so that [a restore does not undo them unnoticed](../../../docs/recovery.md), and v0.3.0 parses it strictly.

**Not fixed in the code.** The rollback's steps now include new backups, and say that a backup restores with the version that took it or a later one. No data is lost: v0.4.0 restores it.

**Rejected.** Omitting the purges until format 4 would let a restore from the report alone undo them. A second file could be left behind, with the same effect.
