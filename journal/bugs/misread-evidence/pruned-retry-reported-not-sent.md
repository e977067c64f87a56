# The retry of an applied call ended as not sent

- **Found by** a model-run check of the clients' record.
- **Symptom:** After a retention had passed a call and an upgrade had removed its function, the retry got `not_sent` and HTTP 400.
- **Cause:** The key's search took `history_pruned` for a failed query, although it proves an outcome.
- **Fix:** The search counts it as an outcome, so executors answer the retry with `history_pruned`. `/outcome` answers 422 with `receipt_pruned`.
- **Tests:** `TestRetryOfPrunedOutcomeIsUnknown`.
