# A rejection's reason showed a dependency's record to clients that may not read it

- **Found by** a model-run test of users and transfers.
- **Symptom:** A handler quoted a record of `all`. A user and a profile that could read only the destination got that text.
- **Cause:** The SDK and the executors checked the client's rights only in the destination.
- **Fix:** The SDK also requires every key of the dependencies. From format 4, [executors store no computed text](../remaining-copies/rejection-reason-keeps-purged-value.md),
  and return it only to the delivery whose credential covers the handler's keys.
- **What remains:** Executors still serve the texts of format 3 to a modified or earlier client that may read the whole destination.
- **Tests:** `TestRestrictedUserDoesNotSeeRejectionThatMayQuoteDependency` and `TestMessageRecordKeepsOnlyLiteralRejection`.
