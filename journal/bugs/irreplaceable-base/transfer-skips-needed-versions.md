# Restarted executors skipped versions that a dependent still needed

**Found by** a model-run test of restarts under a retention, on the real programs.

**Symptom.** A dependent had an ordered read that waited for another shard. Two of three executors were stopped for a few retentions, one after the other. The dependent never answered again, although no disk was lost.
Also, an emptied executor stayed not ready for as long as a dependent waited for a joining member.

**Cause.** A transfer fetched the last certified base whenever the executor was below it. The peers had not installed that base, because a reader had not passed it. Only readiness protected those versions, which does not stop a second restart.

**Fix.** A transfer first reads the records backwards until it reaches its own state, or a peer has deleted the next one and no other supplies it. It then fetches the records alone, or the base at which they end.
Every fetched base has thus been installed by a peer. That pass replaces the one that found the steps of the horizon. The executor releases that base before it turns to a later one.
An abandoned fetch of that base counts toward the search for an origin only if a peer has refused a part or sent an invalid one. After mere timeouts, the executor asks for the same base again.

**Limits.** After three refused fetches, the search for an origin starts at the latest base, even if an emptied peer refused and the other one lost the requests. A faulty peer can also cause that base to be fetched while the only other peer is down.
An executor that has already skipped such versions needs an empty data directory, and then gets them from the peer that has them.

**Rejected.** Asking the peers for their installed heights needs a new message, which v0.3.0 would not answer. Deciding from the executor's own dependents makes one transfer wait for another, and collections can read each other.

**Failed attempt.** The transfer skipped a record only once every peer had answered that it lacks it. The executor then waited instead of following the faulty peer.
But it receives the same messages if an honest peer has installed the base and the third executor has stopped for good, and `TestTransferOfBaseNeedsOnlyOnePeer` then made no progress in 10 minutes.
One stopped executor would thus stop its cluster, so the change was not kept. Still untried: the peer proves its installation with the stable checkpoints of every reader, or the executor fetches the earlier base once a read needs it.

**Cost.** A transfer copies the blocks that the peers keep, up to 1.4 retentions, instead of those after the certified base. Not measured.

**Tests.** `TestTransferSkipsNoVersionThatADependentStillReads`, `TestLostPartRequestsMakeTransferSkipNoNeededVersion` and `TestRebuiltExecutorBecomesReadyWhileADependentPassesNoBase`.
`TestKnownBugFaultyPeerMakesTransferSkipNeededVersions` shows the limit with a faulty peer, which then withholds its shares in the dependent.
