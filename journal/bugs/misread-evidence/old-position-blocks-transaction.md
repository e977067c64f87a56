# An old position of a dependency made a transaction unsendable

- **Found by** a model-run test of retention.
- **Symptom:** `require-unchanged-since` and the gateway's `after` failed with `history_pruned` for a position before the retention.
- **Cause:** Both confirm a position with a query at it, and took its refusal for a failure.
- **Fix:** Only a position that was reached can be pruned, so that refusal confirms it.
- **Tests:** `TestConditionAcceptsPrunedPosition` and `TestAfterIgnoresOnlyPositionsThatCannotBeReadStale`.
