# An orderer on an old copy of its disk voted twice

**Found by** a model-written review of the manual and the journal. The same review suspected a start on another orderer's voting record.

**Symptom.** After a start from a file system snapshot, an orderer signed a second block for a round in which it had voted.
The simulator exempted such terms from its check.

**Cause.** Catching up fetches what a quorum has certified. The last votes have no certificate, and only the lost record had them.

**Fix.** After every start, a voter [abstains](../../../docs/internals/voter-recovery.md#old-disks) in each round in which an earlier run may have voted.
The voting record names its voter, so a peer's record counts as none. The vote in a record of v0.1.0, which names nobody, is not repeated.
The simulator now checks old disks for double votes. A collection's first two rounds had [a later fix](old-copy-goes-undetected.md).

| Option | Verdict |
|---|---|
| Recover as after a lost disk at every start | Rejected: a restart while one peer is down would halt the cluster |
| Abstain only if a peer has seen a vote | Rejected: a faulty leader may be the only node that received it |
| Abstain in a new collection too | Not done: every collection would start with a leader change |
| Abstain for two heights above the quorum's highest notarization | Chosen |

**Cost.** A restarted voter withholds two notarize votes. If the quorum needs them, as after a restart or an update of a whole idle cluster,
the next block needs a leader change: at once if f+1 voters of the leader's cluster abstain, and otherwise after a timeout.

**Tests.** `TestVoterOnOldDiskDoesNotVoteTwice`, `TestVoterOnOldDiskAbstainsForTwoHeights`, `TestVoterDoesNotRepeatVoteOfPeersRecord`
and `TestRestartDuringOutageCostsOneTerm`.

**What cannot be fixed with 3f+1 orderers.** An old disk still counts against f, because its report can omit a forgotten finalize vote
(`TestOnlyVolumeSnapshotFromLastRunCountsAgainstFaultBound`). Take the orderers V, A, C and L.

1. V, A and L commit a block while C is cut off. V restarts on an older disk, A is cut off, and L denies the block.
2. No such block exists. A has stopped, V restarts on its current disk, and L is honest.

V and C see the same in both runs. They must commit with L in the second, which has one stopped node, and so they fork in the first.
Only a larger cluster, or a hardware counter that no copy includes, separates the two.

The manual said that an old disk counts against f only until a new block has committed. That was wrong: a forgotten report for the next
term stays usable until that term has a commit.
