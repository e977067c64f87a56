# One orderer's restart made three voters discard their votes

**Found by** an independent model-run test of the incarnations. It was a regression of [their introduction](returned-original-disks-fork-log.md).

**Symptom.** Three superseded disks returned while their cluster was a follower. It got the seat, and they voted. When the fourth orderer
restarted, all three began a recovery, and the private collection halted permanently.

**Cause.** A follower that had caught up asked no voter when it got the seat. The fourth orderer's request then carried incarnations
of an earlier epoch, which superseded the only disks with votes of the current one.

**Fix.** Such an orderer signs a [deferred incarnation](../../../docs/internals/voter-recovery.md#superseded-disks) of the new epoch, and votes once the witnesses have synced it.
Asking a quorum instead was rejected: all three would still have begun a recovery at once.
It became the rule later, once [followers checked their incarnations](outage-during-seat-move-halts-returned-disks.md).

**Cost.** A new seat or a replacement votes one round trip and two syncs later. Each of its orderers adds a signature to every voting record.

**Test.** `TestIncarnationOfEarlierEpochDiscardsNoVotesOfNewSeat`. The original script passes.
