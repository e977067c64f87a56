# A restore restarted a collection that could never start

**Found by** a model-run test of memberships, on the real programs. It undid [an earlier fix](unstartable-dependent-stops-erasure.md).

**Symptom.** A company had replaced two orderers of an unstarted collection, and abandoned it. After a later restore of its site, no orderer became ready, and the executors erased nothing more in `all`.

**Cause.** The plan gave the collection a restart that carried its closure. The next epoch kept the first seat, whose two remaining keys could commit nothing.
That restart was block 1, so the nodes no longer exempted the collection as one without a block.

**Fix.** The plan has no restart for a collection that can never start, unless a report has a block of it or an unfinished restore has already authorized one.

**Rejected.** A restart that also carries the current seat would change which blocks are valid.

**Test.** `TestRestoreRestartsNoCollectionThatCanNeverStart`.
