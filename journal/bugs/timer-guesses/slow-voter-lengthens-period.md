# One slow voter lengthened the block period by half

**Found by** `TestLateVoterOrRelayCostsNothing`: one seed had a p99 of 31.40 ms against a limit of 31.29.

**Wrong guess.** Bisection named an unrelated commit that changed the random schedule, so the failure looked like noise. But over 30
seeds the mean p99 was 1.12 times that without the fault, and 1.11 times before that commit and the sync of commits.

**Cause.** With one late voter, a quorum waits for the slowest of the other three. That slightly longer notarization moved the period
from 4 to 6 ms, because a period was abandoned at the same threshold at which it had been chosen.

**Fix.** A period stays while it is at least 9/8 of the notarization time. The mean ratio over the same 30 seeds is then 1.01, and
the highest 1.12. The test is unchanged.

**Cost.** Not measured outside the simulator.

## A second cause: followers returned to the slow voter

The same test failed again, with 30.9 ms against 30.2. **The guess that the period had moved again was wrong:** it stayed at 4 ms.
All slow transactions came 5 s after the fault, when a follower returns to its own source if that states the current height.
The rule allowed one block less, which a voter that is 40 ms late often meets at 60 blocks a second. In a private collection the source must now
have stated the block that the follower accepts. Over 16 seeds, the highest ratio fell from 1.49 to 1.09; the second series also had
[delivery by finalization](../../waits.md). `TestFollowerDoesNotReturnToLateSource` covers it. A shared collection keeps the allowance, since only probes may state its heights.
