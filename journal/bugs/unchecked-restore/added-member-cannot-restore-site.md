# A company that had joined a collection could not restore its site

**Found by** a model-run test of restores.

**How it showed.** Until that collection had a checkpoint, `cordon company restore` refused every collection, and blamed a retention that was never set.

**Cause.** An added member's orderers report their first height as their horizon, and the plan assumed that every log starts at block 1.

**Fix.** The plan compares the horizon with the log's first height. A collection that the plan must refuse no longer blocks the others: `--skip-collection` leaves its stores as they are.

**Cost.** None.

**Test.** `TestAddedMemberRestoresItsSiteBeforeAnyCheckpoint`, `TestOneCollectionsProblemDoesNotRefuseTheOthers`.
