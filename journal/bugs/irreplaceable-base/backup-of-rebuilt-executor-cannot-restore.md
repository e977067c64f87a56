# The backup of a rebuilt executor replaced a good one, and did not restore

**Found by** a model-run test of backups, on the real programs.

**Symptom.** A shared collection with a retention was closed. An emptied executor fetched its base, and was backed up before it was ready. The backup verified, but `company restore` refused the private collection.

**Cause.** [An earlier fix](../coupled-progress/slow-clock-releases-needed-versions.md) made every block of a dependent count as a read below a fetched base until its release. The entry of a dependent that cannot read never reaches the base,
so a restore could resume only from the store's last block. The heights that a release stores are almost as late after any restart, since the executor must see a new tag.

**Fix.** A restore accepts a block from 60 s after the base's scheduling if the scheduling block already shows that the dependent cannot read, the dependency's clock has never stepped back, and the dependent's has not since that block.
Otherwise the stored heights decide, as before. If no block is acceptable while a fetched base is unreleased, a backup omits that dependent, and so does not replace one that has it.

**Limit.** Neither log shows a step back if the dependency had no block while the clocks were ahead, and the dependent none until they had reached that time again. A restore then trusts wrong timestamps, as v0.3.0 does.
The alternative is to refuse that backup, which restores nothing either.

**Rejected.** Only refusing the backup leaves a surviving rebuilt executor useless for a restore. Finding the last block that reads the dependency is impossible, since neither a header nor a block record names its reads.

**Tests.** `TestBackupOfRebuiltExecutorRestoresBesideUnreadableDependency` and `TestRebuiltExecutorRefusesBackupOfUnreleasedBaseAfterStepBack`.
