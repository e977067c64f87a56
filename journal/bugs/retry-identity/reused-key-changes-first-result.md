# A refused reuse of an idempotency key changed the first transaction's result

- **Found by:** an independent model-run test of recent fixes. No release had the bug.
- **Symptom:** After the refusal, a retry or a lookup of an `add` returned its value with the refusal's position. A compare-and-set with
  that position overwrote a write between the two.
- **Cause:** The refusal rewrites the outcome record to extend its life. The result's values took their position from the record's version.
- **Fix:** They take the outcome's own position. This costs nothing.
- **Test:** `TestRefusalOfReusedKeyOutlastsTheFirstOutcome`. The original script passes.
