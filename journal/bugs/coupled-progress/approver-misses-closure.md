# An approver that missed a closure's finalization never received it

**Found by** simulator seeds 95010096 and 95012031. No release had the bug, and no data was lost.

**Cause.** After a [closure](../../membership.md), every other company is a former member, with which the log exchanges no messages. That included the closure's other approvers.
If all voters of one of them lacked the finalization when the others committed, nobody sent it again. That company's collection stalled, and its restarted orderers were not ready,
until it closed the collection alone.

**Fix.** The archives of the epochs through the closure answer its approvers' status and block requests. They send whole blocks, since the log still ignores a former member's requests for batches.
They announce nothing to former members, because an approver that has closed alone would never acknowledge that. `TestApproverThatMissedClosureCatchesUp` fails without either part.

**Safety.** An archive signs nothing. It sends only certificates and blocks that it could have sent to the same voter before its commit, so every new execution equals an old one with delayed messages.
Its answers have `Ended` set, and so count neither for a catch-up nor as a witness. It serves no block of a later epoch, and a company that the closure omits still gets nothing.

**A mistake in the first version.** It answered every approver that the closure's block names. But a member that repeats the closure with fewer approvers may finalize that
block in a term of theirs, whose certificate an omitted approver cannot verify. That approver then reported an honest peer, as `TestClosureIsRepeatedWithoutFailedApprover` showed.
An archive now answers only the approvers of the term that ended its epoch.

**A remainder in v0.3.0.** A voter that had a block without its batches when the others committed the closure waited for good, as a model-written test showed. A former member
now also gets the committed batches of its epochs, and no others (`TestApproverWithoutBatchesGetsClosure` and `TestFormerMemberGetsOnlyTheBatchesOfItsEpochs`). An omitted company now gets [the blocks before the change](../membership-source/removal-stalls-other-collection.md).

An independent model-written review accepted both versions by reading, and had missed that mistake too.
