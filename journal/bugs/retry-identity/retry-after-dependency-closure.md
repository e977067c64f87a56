# A retry got no receipt once a dependency was closed

- **Found by** a model-run test of closures.
- **Symptom:** The retry of an applied transaction that had read a closed collection stayed `unknown` with `dependency_closed`.
- **Cause:** Orderers reject such a submission before an executor can look up its key.
- **Fix:** The SDK queries the outcome. A query does not show whose outcome it is, so the SDK also sends a claim with a random digest, whose refusal names the holder's.
- **What remains:** That receipt has no proof for a third party. A client that is limited to prefixes stays `unknown`, since the query omits its values.
- **Tests:** `TestRetryGetsOutcomeAfterDependencyHasClosed`.
