# The requested block interval shows a rival's volume

**Open.** A recorded cost of [the block budget](../../block-budget.md), reproduced in the simulator.

**Symptom.** When writes to 15 other collections overload a supplier's orderers, those request a block interval from a maker that is in none of them. Without that load, the maker gets no request.

**Cause.** An overloaded cluster requests one interval for all of its active shared collections.

**Test.** `TestKnownBugRequestedIntervalRevealsRivalsVolume`. No test shows the same for a requested slowdown.
