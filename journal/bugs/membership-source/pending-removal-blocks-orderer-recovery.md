# An emptied orderer never recovered while a removal awaited another member

**Found by** a model-run test of the operator's procedures, on v0.3.0.

**Symptom.** One of three members had approved a removal. Its emptied orderer waited for a quorum for good. A site that was restored from before an addition and a removal also never caught up.

**Cause.** A recovering orderer assumed that every approved change had committed, and ignored the omitted members. The quorum of a pending removal needs them, and only they may have the blocks before an addition.

**Fix.** A recovering voter withholds only batches from them. That was the purpose of the assumption, since it may hold batches from after the change.
It sends the other messages only while f+1 orderers of its cluster are still in its epoch. The first version always sent them, which `TestMembershipChangeKeepsEveryConfirmedWrite` refused.

**Cost.** With f=0, a removed member sees the statuses of a voter that recovers through its epoch.

**Test.** `TestOrdererRecoversWhileARemovalIsPending`, `TestRestoredOrderersFetchFromARemovedMember` and `TestRecoveringOrdererSendsARemovedMemberNoBatch`.
