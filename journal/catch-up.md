# One catch-up rule

## Problem

Four pieces of code each decided when a started node had caught up, and three were wrong. Scripted executions in
`internal/sim/scenarios/readiness_test.go` showed, at 834a111:

| Execution | Result |
|---|---|
| One source of a follower has an empty disk | The follower is ready at height 0 of 10 |
| The same after a seat move, with an old disk | The orderer carries "caught up" into the next epoch, and is ready at height 2 of 54 |
| A company restarts while it is cut off | Its followers are ready at height 0 of 3, while its voters are not |
| An executor hears no peer, behind restarted filters | It is ready at height 0 of 5 |
| A follower is replaced while a seat move is notarized | It is ready although the next committee has its retired key |

Random simulation had missed the first four, because it used readiness for its fault budget and never checked it.

## Options

| Option | Why not |
|---|---|
| Wait for the highest announced height | One faulty source withholds readiness for good |
| Count 2f+1 of the stream's probes | A probe is not tied to the receiver's start, and a former seat announces only the end of its own epochs |
| Count 2f+1 answers at heights that the node has reached (chosen) | |

A voter does not use the height that a peer states, but the highest finalization after that answer. A peer can have committed
a block whose finalization it lacks, and no voter could reach that height before it votes.

Serving and readiness are separate. A follower that waits only for its key, its voting record or the checkpoint already admits
submissions, since none of the three can change an answer.

## The monitor

The simulator compares a node's height, when it first reports ready, with the lowest true height of each source since that
node's start. Comparing with the log's tip would be wrong: a node may rightly hear only from honest sources that lag.

## A finalization that a restart did not restore

Seed 93200735 found a voter that was ready at block 81 although its quorum included a source at block 82. That source had
received the finalization of block 82 before the block or its notarization, so its voting record held the finalization as
the highest notarization. After a power loss of all nodes it restored the certificate only as a notarization. It fetched and
committed block 82 with it, but its highest finalization stayed at 81. Its answers therefore proved no height above 81 to
peers that already had the notarization.

The rule was right, and the restored state was wrong. A replica now restores its highest finalization from the voting record
and the saved blocks, as well as from the committed block.
`TestCatchUpReachesBlockThatSourceCommittedFromRestoredFinalization` covers both locations.

## The checkpoint quorum after a disk loss

Seed 93121043 stalled a shard permanently. Two of its four orderers were down while the other two advanced the stable
checkpoint from block 7 to 50. The whole cluster then restarted, and its orderers' disks were replaced in turn. The first
was ready after 2f answers, both with checkpoint 7, so the last holder's disk was replaced too. The filters resumed from
block 7, whose successors' bundles and encapsulations the executors had deleted.

The first guess was the session exchange, because an executor waited for help with decryption. That was a consequence.
Keeping more bundles is no fix, since the checkpoint can regress by any distance.

An orderer that starts without a voting record now needs 2f+1 answers, and syncs the result before it is ready. A stored
marker continues that recovery after a restart. Other starts keep 2f, or one stopped peer would prevent their readiness at f=1.

Three more cases were found by reading. `internal/sim/checkpoint_holders_test.go` has an execution of each, which fails without its rule.

| Case | Rule |
|---|---|
| At f=2, one of three attesters loses its disk, one lies and one is cut off | A stable checkpoint has 2f holders |
| The other holder has only its own vote, because the attestations met elsewhere or a power loss dropped the proof | An answer states the height of that vote, and the orderer must reach it |
| At f=2, two other holders are emptied in turn, and each answers while it is empty | Such answers count only if all 3f peers have answered |

More answers were no option, since f-1 faulty peers may never answer. A proof with 2f attestations would have been simpler than
the announcement, but a statement does not name its format, and stored proofs of format 1 have f+1. The announcement adds one
message delay to a checkpoint at f >= 2, for which no reply waits.
