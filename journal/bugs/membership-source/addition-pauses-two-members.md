# A collection of two members paused while it added a third

**Found** when [adding a member](../../adding-a-member.md) was designed, and reproduced in the simulator.

**Symptom.** From the join block until the new member had installed the exported state, no write got a receipt. A collection of three members keeps working meanwhile.

**Cause.** The new member voted from the join block on, and a quorum of three members needs all of them.

**Fix.** In format 4, the header marks a third member as joining, and quorums ignore its cluster. Its first change of seat clears the mark, and so starts an epoch with the ordinary quorum.
`join` approves that change. It is ready once 2f+1 orderers of each of the member's clusters have caught up.

**Safety.** The quorum is fixed within an epoch, and is the one that the two members had before. The approvers of a removal are two of three, so they include an earlier member, and share an honest voter with every quorum.
Only a closure by the new member alone leaves a quorum behind, and it follows the rules for leaving. Several rules assume that every member of a collection of three has checked the blocks that a read names:
the deletion of versions and blocks, and leaving a dependency. Voters therefore accept no read while a member is joining.

**Rejected.** Deriving the mark from the epoch's first block needs no header field, but any replacement of an orderer would then pause the collection. A mark for every addition would also
keep the fault tolerance of four members while they add a fifth, but their reads work today, and would have to wait.

**Cost.** One more epoch. Reads of the dependencies that include the new member still wait until it has joined. Format 3 cannot change its quorum, and still pauses; `change-members` says so.

**Tests.** `TestCollectionOfTwoMembersWritesDuringAddition` and the others in its file. `TestCollectionOfTwoMembersPausesDuringAdditionInFormat3` and `TestReadsWaitForAJoiningMember` assert the boundaries.
