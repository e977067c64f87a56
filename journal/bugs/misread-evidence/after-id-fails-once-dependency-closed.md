# The gateway rejected IDs in `after` once a dependency was closed

- **Found by** a model-run test of closures.
- **Symptom:** Every ID that listed the closed collection got 422, also for a transaction that did not read it.
- **Cause:** The gateway queried each entry of the ID, and did not count a closed or pending dependency as unreadable.
- **Fix:** It ignores those entries. A transaction that reads such a dependency gets that reason itself.
- **Tests:** `TestAfterIgnoresOnlyPositionsThatCannotBeReadStale`.
