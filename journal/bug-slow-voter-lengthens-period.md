# One slow voter lengthened the block period by half

**Found by** `TestLateVoterOrRelayCostsNothing`: one seed had a p99 of 31.40 ms against a limit of 31.29.

**Wrong guess.** Bisection named an unrelated commit that changed the random schedule, so the failure looked like noise. But over 30
seeds the mean p99 was 1.12 times that without the fault, and 1.11 times before that commit and the sync of commits.

**Cause.** With one late voter, a quorum waits for the slowest of the other three. That slightly longer notarization moved the period
from 4 to 6 ms, because a period was abandoned at the same threshold at which it had been chosen.

**Fix.** A period stays while it is at least 9/8 of the notarization time. The mean ratio over the same 30 seeds is then 1.01, and
the highest 1.12. The test is unchanged.

**Cost.** Not measured outside the simulator.
