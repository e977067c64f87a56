# Returned follower disks stay ready if their only witness starts after them

**Found by** an independent model-run test of the followers' incarnations.

**Symptom.** Three superseded disks return to followers while the fourth is down. They stay ready after it has started.
When their cluster gets the seat, all three discard their votes, and the private collection stays halted.

**Cause.** A follower stopped asking after 2f answers, here those of the other superseded disks.

**Fix.** A follower asks each peer until it has answered on its current connection. Readiness still needs only 2f answers.
Reading the incarnations in the answers to checkpoint holder requests was rejected on paper: a follower with enough holders sends none.

**Cost.** One round trip per followed collection for each new connection within the cluster. A connected peer that does not answer is asked every 400 ms.

**Test.** `TestLateWitnessMakesReturnedFollowersRecoverBeforeSeatMove`. The original script passes.

**Open.** The collection still halts if the seat moves before the three have heard from the witness and recovered
(`TestSeatMoveBeforeWitnessReturnsNeedsLaterDisksOrRestart`). They cannot wait for it, since it may be faulty. Nor can they ignore it afterwards:
the later disks are a quorum, which may have voted in the new epoch. Returning to the later disks ends the halt.
