# A skipped update kept an executor from starting

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** An executor missed the update with a new collection, and took the next one, which rotated that
collection's key. It then exited at every start.

**Cause.** `apply` accepted a key of any epoch, and the executor needs that of epoch 0.

**Fix.** `apply` requires epoch 0, and an executor, like an orderer, refuses to skip a new collection.

**Cost.** None.

**Tests.** `TestUpdateWithNewCollectionIsSkippedOnlyAfterLoss`.
