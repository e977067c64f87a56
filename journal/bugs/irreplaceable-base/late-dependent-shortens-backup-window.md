# Backups that were seconds apart did not restore together

**Found by** a model-run test of restores, once, with a retention of 20 s and a closed dependency. The simulator then showed it for 16 of 396 starting times of backups that spanned 2 s.

**Symptom.** `company restore` refused a dependent, because one executor's base had deleted versions that the other stores' last checkpoint might read.

**Cause.** The manual allows an eighth of the retention between backups, and an installation waits that long after the base's scheduling. If a dependent passed the base later than that, the installation followed at once.
Another shard's backup from just before, or an orderer that had yet to store the checkpoint, then lacked the block from which a restore had to resume.
A dependent that cannot read needs over 60 s to pass, and a stalled one any time.

**Fix.** The executor checks the dependents first. It then waits for as long as it has waited for them or 10 s, up to an eighth of the retention. The wait after the scheduling runs meanwhile.
The time in which a dependent lacks only a tag does not count, since a restore then [uses the timestamps](backup-of-rebuilt-executor-cannot-restore.md).

**Failed attempt.** The first version always waited for an eighth or an hour. Each start repeated that wait, so an executor that restarted more often erased nothing.
After a restart the dependents have already passed, so the second wait is now only those 10 s.

**Limit.** The two waits leave about a sixteenth of the retention after a dependent that passes within the first eighth. A restart during the second wait ends it, and leaves 10 s.
A test showed both with a retention of 16 minutes: the restore refuses backups that are 65 s apart, and 15 s apart after a restart.
A collection's own base has no second wait. An executor that has lagged by more than an eighth installs it as soon as it has caught up, so that another shard's backup from 15 s earlier did not fit either. No test shows that case.

**Second fix,** in v0.5.0. The executor stores the time at which the last dependent and the last shard had passed the base, and installs it a whole eighth later. A restart neither repeats nor ends that wait,
so the estimate of how late the dependents were is gone. `TestLateDependentKeepsBackupWindow` and `TestLaggingShardKeepsBackupWindow` fail without it.

**Cost.** A late dependent delays the erasure by up to an eighth of the retention more.

**Tests.** `TestBackupsWithinAnEighthOfTheRetentionRestoreBesideClosedDependency` and `TestFrequentRestartsPreventNoErasure`.
