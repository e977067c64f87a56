# A removed member's closure waits for a collection of which it is still a member

**Open.**

**Found by** seed 4027 of `TestRandomMembershipSequences`, one of two failures in about 570 fresh seeds.

**How it showed.** After additions and removals, `a+b+c` and `a+b+c+d` could read each other. Company d was removed from the first, and closed it alone. The closure never committed, and the status said only
"the status of a quorum of the committee". Then d joined a collection that names later blocks of `a+b+c`, and a dependency read in its private collection got no receipt.

**Cause.** Collections that can read each other close together, so `awaitsDependentClosure` waits for d's closure of `a+b+c+d`. Without a cycle, the command refuses and names that dependent. With one it must accept the first closure, and says nothing.

**Not tried.** The command could name the other collections of the cycle. The real fix would drop from that set each collection that can no longer read the closed one, since d's removal has ended those reads. That needs an argument about the blocks that it has already named.

**Test.** `TestKnownBugRemovedMemberCannotCloseCollectionInCycleWithItsOwn`.
