# Old copies and some superseded disks went undetected

**Found by** model-written reviews of [the abstention](old-disk-votes-twice.md) and of [the incarnations](returned-original-disks-fork-log.md).

**Symptom.** An orderer on a copy of its provisioned disk voted for two blocks of a collection's first round. Any other copy could report below a
forgotten finalize vote.

**Cause.** Only a recovery or a new seat signed an incarnation, and a voter that had caught up entered an epoch without asking anyone.

**Fix.** A voter asks a quorum and signs [an incarnation](../../../docs/internals/voter-recovery.md#superseded-disks) after every start and in every epoch.

| Undetected disk | Now | Test |
|---|---|---|
| The provisioned one, or a copy from before the last start | Detected | `TestVoterOnCopyFromBeforeItsLastStartRecovers`, `TestStartWaitsUntilWitnessesHaveSyncedIncarnation` |
| It caught up from sources that had yet to see their epoch end | Detected | `TestSupersededDiskRecoversAlthoughItHasCaughtUp` |
| Its incarnation lapsed with a key or a delegation | Detected by the next epoch's incarnation. One with a delegation also stays valid | The same, and `TestIncarnationOutlivesItsDelegation` |
| A replacement's, whose number equals that of a later recovery | Detected by the incarnation of the first epoch with its key | `TestSupersededDiskRecoversAlthoughItHasCaughtUp` |
| The witnesses have lost their seat | Not reproduced: the new seat copies the incarnations from the answers. It now also witnesses new ones | `TestPartnersNewSeatDetectsSupersededDisks` |
| A snapshot from the last run | Open. [No fix exists](old-disk-votes-twice.md) with 3f+1 orderers | `TestOnlyVolumeSnapshotFromLastRunCountsAgainstFaultBound` |
| More than f copies, in a quorum with orderers that missed their later starts | Open | `TestOnlyVolumeSnapshotsFormQuorumWithReturningVoter` |
| The witnesses run v0.1.0 | Cannot occur: nodes refuse a peer of that version | `TestNodeWithProtocolOfFormat1IsRefused` |

The quorum of the last but one row has the same disks as in a run without those starts, in which it must proceed. Only a start that waits for more
than a quorum separates the two, and a restart during an outage would then halt the cluster.

**Cost.** A start takes one more round trip and two more syncs, and one write of every other voter's record. A voting record has about 90 bytes for each voter.
A private collection halts if 2f+1 of its orderers start on detected copies at once, as it does if they are restored.

The simulator's twins now hide each other's incarnations, since one of them would otherwise stop voting. The changed schedule also made
`TestChangeOfSeatCausesNoCommitGapOfOneSecond` fail with 1.04 s: a leader had complained, was replaced, and still got the full timeout. Its claim to be recovering now voids that complaint.
