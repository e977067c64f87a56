# A removed member's closure waits for a collection of which it is still a member

**Found by** seed 4027 of `TestRandomMembershipSequences`, one of two failures in about 570 fresh seeds.

**How it showed.** After additions and removals, `a+b+c` and `a+b+c+d` could read each other. Company d was removed from the first, and closed it alone. The closure never committed, and the status said only
"the status of a quorum of the committee". Then d joined a collection that names later blocks of `a+b+c`, and a dependency read in its private collection got no receipt.

**Cause.** Collections that can read each other close together, so `awaitsDependentClosure` waits for d's closure of `a+b+c+d`. Without a cycle, the command refuses and names that dependent. With one it must accept the first closure, and says nothing.

**Fix.** The command treats a cycle like any other dependent. It refuses before it approves anything, and names the other collection. `--together` approves all closures of the cycle in one step.
An orderer's status also names the open collections for which its closure waits, as when a partner has yet to approve one of them.

**Rejected.** Dropping from the cycle each collection that can no longer read the closed one. A removed member is not told, so it cannot distinguish its removal from a partition, in which the other collection's quorum still reads.

**Cost.** As without a cycle, a removed member that wants to close its copy must also leave each dependent of four or more members.

**Tests.** `TestClosureInCycleIsRefusedWithoutTheOtherCollection` and `TestClosureIncludesOtherCollections`.
