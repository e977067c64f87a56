# A faulty orderer delays execution by 40 s

**Found** in the simulator, with [the limits for a partner's orderer](../unbounded-work/partner-orderer-outruns-executors.md).

**Symptom.** An orderer that bypasses its admission offers calls that use all their free steps. Up to 40 s of ordered work is then unexecuted.

**Cause.** No header declares free steps, so a backlog of 3 s of declared work is 20 s of execution. Measuring the executors' speed lowered the lag only to 21 s, since that started at a late release.

**Fix.** [The work window](wide-writes-outrun-slower-member.md), in formats 3 and 4. The simulated lag is at most 9.8 s, without a leader change. With declared steps it is 3.0 s.

**Failed attempt.** Without the oldest unanswered block's own work, the window admitted one more full block, and the lag was 13.1 s.

**What remains.** A full block of 16,384 such calls takes 3.3 s, and three can be ordered before a request takes effect: the oldest unanswered one, one that fills the window, and one that already has its votes.
Less needs a lower limit of transactions per block, or a declaration of every step.

**Test.** `TestFreeStepsCannotOutrunExecutors`.
