# A profile with two scopes could not look up its own transaction

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With `--scope a:a+b --scope a:a+c`, `GetOutcome` of a write that read `a+c` was `unauthorized`.
- **Cause:** The query declares no dependency, so the SDK sent the first credential, which did not cover the outcome's reads.
- **Fix:** After the executors' `unauthorized`, the SDK repeats the query with each other credential for the collection.
- **Cost:** Up to one more round trip for each further scope.
- **Test:** `TestSDK/two_scopes`.
