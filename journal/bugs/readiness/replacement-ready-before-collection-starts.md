# A replaced orderer was ready although an unstarted collection lacked its key

**Found by** a model-written [review of changed tests](../../test-changes.md).

**How it showed.** Since [readiness ignores an unstarted collection](abandoned-collection-blocks-readiness.md), a replacement reported ready
while a partner had yet to update. An operator who then replaced a second orderer [kept the collection from starting](known-j7-waiting-collection.md).
The simulator had stopped checking the committed key in that state.

**Cause.** An orderer cannot tell a late partner from one that has given up, and assumed the second.

**Fix.** An orderer whose key is not committed ignores an unstarted collection only if the consortium file lists it under `abandoned`, which updates
now carry to the orderers. The simulator checks the key again, except for such a listed collection.

**Cost.** Until that update, the replacement is not ready, and `cordon dev up` times out. Its status names the remedy.

**Tests.** `TestReplacementIsNotReadyUntilCollectionStarts` and `TestReplacementIsReadyOnceCollectionIsListedAsAbandoned` fail the simulator's
check without the fix. `TestUpdateTellsOrderersOfAbandonedCollection` covers the updates.
