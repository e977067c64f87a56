# A closure after a clock error delays a rebuilt executor

**Open.** Found by the simulator's seeds 534156 and 5011519, which still fail. v0.4.0 has the same two conditions, by reading.

**Symptom.** A collection with a retention of versions closed soon after the orderers' clocks had stepped back. An emptied executor then had every block, but was not ready for about 3 minutes instead of under a second.

**Cause.** The fetched base has a later timestamp than the next certified one, so `pruner.isObsolete` replaces it as the target, although the dependent has passed it.
The dependent cannot read the closed collection, and passes the later base only 60 s of log time after its scheduling. The log time is slow while it repays the clock error.

**Tried.** Never replacing the target while `lacksNeededHistory` holds fixes the test and both seeds. It is not applied: by reading, a dependent that has not passed the fetched base would then wait for that base's wrong timestamp.
A fix should check the dependents against the fetched base once, before it replaces the target.

**Workaround.** Wait, and keep the peers' disks until the executor is ready.

**Test.** `TestKnownBugClosureAfterClockErrorDelaysRebuiltExecutor`.
