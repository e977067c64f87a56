# Backups that were seconds apart did not restore together

**Found by** a model-run test of restores, once, with a retention of 20 s and a closed dependency. The simulator then showed it for 16 of 396 starting times of backups that spanned 2 s.

**Symptom.** `company restore` refused a dependent, because one executor's base had deleted versions that the other stores' last checkpoint might read.

**Cause.** The manual allows an eighth of the retention between backups, and an installation waits that long after the base's scheduling. If a dependent passed the base later than that, the installation followed at once.
Another shard's backup from just before, or an orderer that had yet to store the checkpoint, then lacked the block from which a restore had to resume.
A dependent that cannot read needs over 60 s to pass, and a stalled one any time.

**Fix.** The executor checks the dependents first, and then waits for an eighth of the retention, up to an hour. The wait after the scheduling runs meanwhile.

**Limit.** Each start repeats that wait, so without the bound of an hour, regular updates could prevent every erasure. If a dependent passes a base late, only backups within an hour of each other are certain to restore together.

**Cost.** A late dependent delays the erasure by up to an hour more. An executor that restarts more often than that installs no base of a collection with dependents.

**Test.** `TestBackupsWithinAnEighthOfTheRetentionRestoreBesideClosedDependency`.
