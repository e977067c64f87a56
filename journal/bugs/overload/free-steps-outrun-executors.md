# A faulty orderer delays execution by 40 s

**Open.** Found in the simulator, with [the limits for a partner's orderer](../unbounded-work/partner-orderer-outruns-executors.md).

**Symptom.** An orderer that bypasses its admission offers calls that use all their free steps. Up to 40 s of ordered work is then unexecuted.

**Cause.** No header declares free steps, so voters slow down only after the executors have lagged for seconds. [Measuring the executors' speed](wide-writes-outrun-slower-member.md) has lowered the simulated lag to 21 s.

**Test.** `TestKnownBugFreeStepsOutrunExecutors`.
