# Old disks and a member's false data: what can be fixed

**Problem.** Four expected failures had no fix. An orderer on an old disk reported below its finalize vote. Two old disks formed a quorum
with a returning voter. An orderer adopted another's store of v0.1.0. A sender shipped a case that its private stock still held.
This entry checks the arguments that no fix exists, and records the part that has one. The examples have f=1.

## A volume snapshot from the last run

Take the orderers V, A, C and L.

1. V, A and L finalize a block while C is cut off. V is reverted to a snapshot from before that block, A is cut off, and L denies the block.
2. No such block exists. V lost power at the moment of the snapshot, A has stopped, and L is honest.

V's disk and all messages to V and C are equal in both runs. Run 2 has one stopped node, so V, C and L must commit, and run 1 then forks.
The argument needs only that nothing outside the snapshot distinguishes the runs. These attempts fail:

| Attempt | Why it fails |
|---|---|
| A marker of a clean stop | The snapshot lacks it, and so does the disk after a power loss. A snapshot of a stopped node has it |
| Wait for all 3f+1 after every unclean start | Run 2 halts, with one stopped node and one restart |
| The clock, the boot ID or a VM generation ID | The first two change in both runs. The third covers only some hypervisors' reverts, and no volume's |
| Ask the executors | They may not have received the block yet. A message from them to the orderers would also be a new path out of the firewall |
| A hardware counter, or more orderers | Both work, and change the deployment's requirements. A counter would be on the path of every vote |

Run 1 has two faults, the snapshot and L. The limit is therefore that a snapshot counts as one of the f.

## More than f snapshots

A has stopped. B, C and D restart and commit. B stops, C and D are reverted to before their restart, and A returns. The three running disks
equal those of a run in which all four lost power when A stopped, and B has not returned. That run must proceed. Only B knows more, and it is silent in both.

## A member's private stock

Two histories differ only in whether the sender's private collection has dispatched a case. The receiver may learn nothing of that collection
but what the sender passes on. The sender owns every node and key of it and approves its contracts alone, so it can produce in one history whatever it
can in the other: at worst by running two copies of the collection, which also defeats a receipt or a proof of execution. A signature of its executors without
a position would stop a rogue client of an honest company, but not the company. Only a record of each pack in a collection that all receivers share binds the sender, and that shows
rivals its volume. [Other designs](bugs/example-model/direct-calls-double-stock.md) failed likewise.

## What is fixed

A copy of files, unlike a snapshot, has other inode numbers and birth times. An orderer now [detects that](../docs/internals/voter-recovery.md#copied-files), and recovers as after a lost disk.
A store of v0.1.0 counts as a copy, so its owner no longer matters. The earlier claim that distrusting all converted records must halt a cluster was wrong.

| Option | Verdict |
|---|---|
| The identity of the file with the votes | Rejected: Pebble replaces its files continually |
| Include the device number, or the change time | Rejected: a boot can change the first, and `chown -R` the second, on all orderers at once |
| A file that holds its own identity, replaced at each start and stop | Chosen. It also detects an earlier run's files that were written over the present ones in place |
| Treat a copy exactly as an empty disk | Rejected: a deployment that is moved as a whole would halt for good |
| Treat a copy as a salvaged record, which is a witness | Rejected: one old copy and one liar would be two of three witnesses, which is weaker than an empty disk |
| A new field in the status, for "witness if all have answered" | Rejected: v0.2.0 does not know it |
| A copy becomes a witness only if 2f+1 voters are none, and only once it has the highest state of all 3f+1 | Chosen. It needs no new message |

**Cost.** Two syncs at each start and stop. The first start of a moved or converted cluster needs all of its orderers, and one leader change.

Two kinds of copies were [detected only later](bugs/lost-votes/identity-file-misses-two-copies.md).

**Tests.** `TestOnlyVolumeSnapshotFromLastRunCountsAgainstFaultBound` and `TestOnlyVolumeSnapshotsFormQuorumWithReturningVoter` run the former expected failures on both sides of the boundary.
`TestVotersOnForeignStoresKeepBlockOfOnlyIntactRecord` replaces one that asked a function to tell equal bytes apart. `TestOrderersRecoverOnCopiedFiles` runs on real processes.
The fault tests that give nodes old disks now delete the identity file, so that their copies stay undetected as before.
`test_sender_is_not_bound_to_its_private_stock` replaces a test that planted the shipment.

**Review.** An independent model-written review confirmed the three arguments, and moved a deployment of two companies twice on real processes. It found that one old copy
with 2f empty disks resumes too, which the guarantees now state. Nobody has run a move during a change of seat.

**The false witness of `TestRandomLossesOfVotingRecords`** posed as a peer of v0.1.0, which counted as a witness without any incarnation. Once those two exemptions were deleted,
its answers counted as silence, which halts a cluster with more than f faults by design, and three seeds did not converge. It now confirms the incarnation in each request, and hides
the same ones as before. It therefore counts as a witness whenever it did. The test's seeds, faults and limits are unchanged.
