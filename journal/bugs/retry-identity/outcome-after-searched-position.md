# An outcome listed an execution after its own position

- **Found by:** `TestPromisesHoldUnderFaults`, in one of 883 answered outcome queries of a CI run.
- **Symptom:** `GetOutcome` returned `Position` 3820 with an execution at 3876, although a query reads one position on all shards.
  The execution itself was real.
- **Cause:** Each shard answers at the horizon of the block that holds its page. The SDK reported the lowest horizon, but kept
  the records of all pages. A transaction that executed between two pages therefore appeared. Gets and scans settle on one position
  in `settlePosition`, which outcome queries do not use.
- **Fix:** The SDK ignores an outcome record or fence after the lowest horizon. No record replaces another, so that is the shard's
  state there. The lowest horizon follows everything that completed before the query began, and `Time` is that block's timestamp,
  so "not found" proves what it did before. The checker is unchanged.
- **Rejected:** Reporting the highest horizon would claim a search that the other shards did not make.
- **Cost:** A transaction that executes during the query is found only by the next one, as was already so with one shard.
- **Test:** `TestOutcomeReadsOnePositionOnAllShards`.
