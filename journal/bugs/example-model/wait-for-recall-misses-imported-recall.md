# `WaitForRecall` never returned for a lot that was imported as recalled

**Found by** a model-run test of the example.

**How it showed.** The call waited until its context ended.

**Cause.** It searched an endless feed for the recall's event, and an imported record has none.

**Fix.** For a lot that is already recalled, the feed ends at the record's position.

**Cost.** None.

**Test.** `TestWaitForRecallReturnsForRecordWithoutEvent`.
