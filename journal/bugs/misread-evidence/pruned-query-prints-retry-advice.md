# A pruned query printed the advice for a retry

- **Found by** a model-run check of the clients' record.
- **Symptom:** A scan or a feed before the earliest position said that the transaction had executed once.
- **Cause:** Queries and transactions shared one explanation for each reason.
- **Fix:** Only a transaction and `cordon outcome` print it.
- **Tests:** `TestFailedQueryGetsNoAdviceForTransactions`.
