# A clock that was behind released versions that a dependent had yet to read

**Found by** a model that read the code, and reproduced in the simulator. It is **fixed only for errors that exceed the dependent's lag**.

**Symptom.** An executor lagged in a dependent that had read a collection before a member's removal. The clocks then went back by 100 days, and the executor deleted the versions of that read.

**Cause.** A dependent that can no longer read a collection passes a base by timestamp. Its old checkpoint was later than a base from the wrong clock.

**Fix.** The executor converts the base's time to the collection's present clock by the log time, which covers a corrected error. After a step back, it also refuses a checkpoint that is over 11 minutes ahead of the collection's last block.

**What remains.** No comparison of timestamps is sound. If a step back lasts, the wrong clock reaches the old checkpoint's time after as long as the step was. A dependent's own clock can also have been ahead at its checkpoint.
Either loses versions only if the dependent also lags at this cluster by more than about a quarter of the retention. A sound rule needs evidence in the dependent's log that follows the base, and a dependent that cannot name the collection has none.

**Rejected.** The highest timestamp that the collection has ever had. A corrected jump looks like a step back, so that would [stop the erasure](clock-error-stops-erasure.md).

**Cost.** Once a collection's clock has stepped back, such a dependent passes no base while the collection is stalled.

**Tests.** `TestClockThatIsBehindReleasesNoVersionThatADependentReads` and `TestDependentPassesABaseOnlyByTheSameClock`. `TestKnownBugLastingStepBackReleasesVersionsOfLaggingDependent` shows the remainder.
