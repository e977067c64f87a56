# A write that was refused for a reused key applied when it was repeated

**Found by** an independent model-run test of the clients.

**Symptom.** A transaction reused a key after 24 hours, and got the final refusal `idempotency_key_reused`. Its retry 90 minutes later applied.

**Cause.** That refusal has no record, so it lasted only as long as the first transaction's outcome.

**Fix.** The refusal rewrites the outcomes and fences that caused it with the expiry that its own outcome would have had. They keep their positions.

**Cost.** Such a refusal writes a record, and counts against the write budget. A key that is reused every day stays refused, as in v0.1.0.

**Test.** `TestRefusalOfReusedKeyOutlastsTheFirstOutcome`. The first fix charged all shards' records together, although the members'
executors may know different ones (`TestExtensionOfOutcomeIsIndependentOfOtherSlots`).
