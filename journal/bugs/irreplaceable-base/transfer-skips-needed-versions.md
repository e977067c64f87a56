# Restarted executors skipped versions that a dependent still needed

**Found by** a model-run test of restarts under a retention, on the real programs.

**Symptom.** A dependent had an ordered read that waited for another shard. Two of three executors were stopped for a few retentions, one after the other. The dependent never answered again, although no disk was lost.
Also, an emptied executor stayed not ready for as long as a dependent waited for a joining member.

**Cause.** A transfer fetched the last certified base whenever the executor was below it. The peers had not installed that base, because a reader had not passed it. Only readiness protected those versions, which does not stop a second restart.

**Fix.** A transfer first reads the records backwards until it reaches its own state, or a peer has deleted the next one and no other supplies it. It then fetches the records alone, or the base at which they end.
That pass replaces the one that found the steps of the horizon. The executor releases that base before it turns to a later one.
A base is given up after three fetches in which a peer has refused a part or sent an invalid one, and the transfer then turns to the next base, not to the latest. After mere timeouts, it asks for the same base again.

The first version of that fix believed a single peer. A faulty one could report needed records as deleted while the third executor was down, and an emptied one's refusals counted while the third lost the requests.
An executor now fetches a base only if every peer has refused each earlier origin, or if the stable checkpoints of the base's readers allow its installation.
For that check it asks the other shards for their checkpoints, and fetches each dependent's header at the lowest one. The header is verified by the hash chain and is not stored, so no transfer waits for another.
All those requests exist in v0.3.0. An honest installation implies the check's conditions, so one honest peer suffices for a transfer.

A page of records also ends at the sender's base. Before, it could continue with records that the maintenance or a repair had left, and suggest an older base that no peer had.

**Limits.** For a dependent that can no longer read the collection, the check compares timestamps, since a returning executor knows no [tags](../coupled-progress/slow-clock-releases-needed-versions.md).
A lie can thus still succeed if the third executor is down, the clocks have stepped back, and the pending read precedes that dependent's loss of access.
`TestKnownBugFaultyPeerMakesTransferSkipVersionsAfterStepBack` shows that, and that the same lie fails without the step back.
An executor that has already skipped such versions under v0.3.0 needs an empty data directory, and then gets them from the peer that has them.

| Rejected | Why |
|---|---|
| Asking the peers for their installed heights | It needs a new message, which v0.3.0 would not answer |
| Deciding from the executor's stored dependents | One transfer would wait for another, and collections can read each other |
| Waiting for every peer's answer in all cases | This was built. One stopped executor then stopped its cluster, and `TestTransferOfBaseNeedsOnlyOnePeer` made no progress in 10 minutes |
| Fetching the earlier base once a read needs it | Not built. It helps only while an honest executor has kept the versions, and two can be misled in turn. It would also store values again whose erasure the executor has reported |

**Cost.** A transfer copies the blocks that the peers keep, up to 1.4 retentions, instead of those after the certified base. While a peer is silent, the check adds 0.5 s and each dependent's records back to the lowest shard's checkpoint. Neither was measured.
While a peer is silent, the transfer also waits if another shard does not answer, or if a dependent that is newer than the base has not passed it yet. That peer's return or replacement ends the wait.

**Tests.** `TestTransferSkipsNoVersionThatADependentStillReads`, `TestLostPartRequestsMakeTransferSkipNoNeededVersion`, `TestFaultyPeerMakesTransferSkipNoNeededVersion`, `TestRefusalOfOnePeerMakesTransferSkipNoNeededVersion` and `TestRecordPageEndsAtInstalledBase`.
`TestRebuiltExecutorBecomesReadyWhileADependentPassesNoBase`, `TestTransferOfBaseNeedsOnlyOnePeer` and `TestTransferOfBaseFromOnePeerChecksEveryReader` show that transfers still end.
