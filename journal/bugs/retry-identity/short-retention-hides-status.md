# Under a retention of less than 25 hours, a retry never learned how it had ended

**Found by** a failing simulator test.

**Symptom.** Once the earliest position had passed an outcome, its retry and its lookup ended with `history_pruned`. The caller could not tell an applied transaction from a refused one, inside the 24 hours of safe retries.

**Cause.** A base dropped the whole result, because its values may be purged ones.

**Fix.** From format 4 on, an outcome has its verdict and reason in a separate field, which a base keeps. The refusal of an outcome query carries them with the position, and the SDK adds them to the retry's error.

**Why the receipt cannot return.** A receipt has the transaction's values, events and dependency positions. Let a transaction return a value that is purged a second later. The members' retention promises that nodes delete
its bytes within 1.5 retentions, so with one below 16 hours, no node may have them when the retry period ends. An operator who needs receipts for 24 hours must choose a longer retention, as the guide says.

That also holds without purges, since the erasure report covers every replaced value. It does not hold for a receipt without values or events, which lacks only its dependency positions.
A base would have to keep those for 25 hours. That is possible, and not built: the error already has all else that such a receipt says.

| Other design | Why not |
|---|---|
| Return `applied` without the values | A program would take the missing values and messages for the transaction's. The error keeps such a caller from continuing, and clients of v0.3.0 behave as before |
| Keep whole outcomes unless purges are allowed | The members can allow them later, and the erasure would then wait for 25 hours |
| Treat every retention as at least 25 hours | Delays an erasure that the members have agreed on |

**Cost.** 5 bytes per outcome, and one more query for such a retry.

**Tests.** `TestRetryAfterShortRetentionLearnsItsStatus`, `TestOutcomeBeforeTheEarliestPositionIsPrunedInEveryScope` for the scope, and `TestKnownBugShortRetentionLeavesRetryWithoutReceipt` for the missing receipt.
