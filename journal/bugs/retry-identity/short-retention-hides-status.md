# Under a retention of less than 25 hours, a retry never learned how it had ended

**Found by** a failing simulator test.

**Symptom.** Once the earliest position had passed an outcome, its retry and its lookup ended with `history_pruned`. The caller could not tell an applied transaction from a refused one, inside the 24 hours of safe retries.

**Cause.** A base dropped the whole result, because its values may be purged ones.

**Fix.** From format 4 on:

- A base keeps an outcome whole if its result has no record's data, return value, event or message. That covers plain writes, failed conditions and calls that return nothing.
  A bit that the execution writes says so, and an added member's export keeps that bit, so the record has the same size at every member.
- A receipt also has the dependency vector of its block, whose header a base deletes. Each block with an outcome therefore writes its vector as an expiring record.
  Before the earliest position, a reply reads only that record, whether or not the executor still has the block.
- Any other outcome has its verdict and reason in a separate field, which a base keeps. The refusal of an outcome query carries them with the position, and the SDK adds them to the retry's error.

**Why the other receipts cannot return.** Let a transaction return a value, or quote it in an event or a refusal, and let that value be purged a second later. The members' retention promises that nodes delete
its bytes within 1.5 retentions, so with one below 16 hours, no node may have them when the retry period ends. That also holds without purges, since the erasure report covers every replaced value.
An operator who needs such receipts for 24 hours must choose a longer retention, as the guide says. An outcome of format 3 has neither the bit nor the vector.

| Other design | Why not |
|---|---|
| Return `applied` without the values | A program would take the missing values and messages for the transaction's. The error keeps such a caller from continuing, and clients of v0.3.0 behave as before |
| Keep whole outcomes unless purges are allowed | The members can allow them later, and the erasure would then wait for 25 hours |
| Treat every retention as at least 25 hours | Delays an erasure that the members have agreed on |
| Put the vector into each outcome | It has up to 4,096 entries. A block's record has only the header's delta of a long vector |
| Write vectors only under a short retention | The members can shorten it within a retry period |

**Cost.** 5 bytes per outcome, and one more query for a retry without a receipt. A kept outcome has about 34 bytes more in a base, for its client's key.
In a collection with dependencies, a shard writes one more record in each block with an outcome. The effect on throughput is not measured.

**Tests.** `TestReceiptWithoutErasableDataOutlastsShortRetention` before and after a base, `TestReceiptOfPlainWriteIsKeptForTheRetryPeriod` for the expiry, and `TestExportedOutcomeHasTheOriginalSizeInABase`.
`TestRetryAfterShortRetentionLearnsItsStatus` asserts the boundary for each kind of data, and `TestOutcomeBeforeTheEarliestPositionIsPrunedInEveryScope` the scope.
