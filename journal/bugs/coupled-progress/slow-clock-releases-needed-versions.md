# A clock that was behind released versions that a dependent had yet to read

**Found by** a model that read the code, and reproduced in the simulator.

**Symptom.** An executor lagged in a dependent that had read a collection before a member's removal. The clocks then went back, and the executor deleted the versions of that read.
After such a step, an executor's report also let a restore resume the dependent from block 0, although block 101 read below the installed base.

**Cause.** A dependent that can no longer read a collection passed a base by timestamp. Its old checkpoint was later than a base from the wrong clock. No comparison of two logs' timestamps proves their order.

**Fix.** The orderers put the proof into the dependent's log. Each submits a key probe with a [hash of its stable checkpoint](../../../docs/internals/retention.md#idle-collections) in the collection, which nobody can compute earlier.
An executor deletes only once the dependent has a stable checkpoint after such a probe, and the tagged checkpoint follows the base's scheduling and already shows that the dependent cannot read.
Probes are valid in every format with a retention, so no rule changes.

The release of a base also stores, for each dependent, the height of the first block with such a probe, or else that of the checkpoint that passed. A restore takes the last possible read from that height.
Until a fetched base is released, every block with a lower entry counts as a possible read. Both rules [yield to the timestamps](../irreplaceable-base/backup-of-rebuilt-executor-cannot-restore.md) while no log shows a step back.

**Limit.** v0.3.0 stored no heights. Until the next base replaces one that it released, a restore compares timestamps, which it converts across a step back.
That misjudges a block if the clocks stepped back by more than a retention while the dependent had no block for as long.
Such a store has no other evidence of the order, and a refusal would make every backup that v0.3.0 took after a step back useless. `TestKnownBugRestoreAfterStepBackMisjudgesBaseOfPreviousRelease` shows the limit.

| Rejected | Why |
|---|---|
| The highest timestamp that the collection has ever had | A corrected jump looks like a step back, so that would [stop the erasure](clock-error-stops-erasure.md) |
| Refusing a checkpoint that is over 11 minutes ahead of the collection's last block | This was the first fix. It failed for a smaller step, and once the wrong clock had reached the old checkpoint's time |
| Converted timestamps for every restore | This was the first fix of the restore. The log time omits the time in which a dependent had no block |
| Storing only the height of the checkpoint that passed | An orderer's backup can lack that checkpoint, so `TestBackupsInOrderRestoreBesideUnreadableDependency` failed |
| The checkpoint's height in the probe | A removed member would learn the collection's volume |
| A header field that drops the dependency | It needs format 4, and tells the removed member |

**Cost.** Such a dependent gets one small transaction from each orderer every 5 minutes. A restarted executor waits for the next one, and an executor deletes nothing there while all orderers of its cluster run v0.3.0.
An executor remembers a dependent's last 64 tags since its start. If the first one after the scheduling is not among them, a restore with its store needs a later checkpoint than before.

**Tests.** `TestClockThatIsBehindReleasesNoVersionThatADependentReads`, `TestEveryShardErasesBesideDependentThatCannotRead`, `TestRestoreAfterStepBackResumesAfterEveryReadBelowBase` and `TestDependentPassesABaseOnlyByTheSameClock`.
`TestRestoreAfterStepBackInStalledDependentResumesAfterEveryRead` has a dependent without a block for 10 minutes.
