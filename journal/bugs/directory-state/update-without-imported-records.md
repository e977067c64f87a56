# `node apply` took an update without its imported records

**Found by.** An independent model-run test of the import.

**How it showed.** Updates that were copied without their subdirectories applied. The executors then waited for each
other's genesis, and the complete update was refused as old.

**Cause.** `apply` took an absent directory for an empty genesis. It also dropped the records if the node had no data
directory.

**Fix.** `apply` compares the empty genesis with the descriptor, and refuses records that it cannot store. Records that
are imported again travel with the next update, which repairs a cluster that is already in this state.

**Cost.** To let an executor fetch the records from its cluster, the operator now passes `--after-loss`.

**Tests.** `TestUpdateNeedsItsImportedRecordsAndRoomForThem`, `TestUpdateWithNewCollectionIsSkippedOnlyAfterLoss`.
