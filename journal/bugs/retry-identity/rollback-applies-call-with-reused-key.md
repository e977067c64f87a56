# A refusal of a reused key becomes `applied` after a read-only function is restored

- **Found by:** an independent model-run test of the [fix for read-only versions](refused-call-applies-under-read-only-version.md).
- **Symptom:** A client calls a removed read-only function with another transaction's idempotency key, and gets the final
  `idempotency_key_reused`. Once the function is restored, a retry is `applied`. No record changes. Before that, a retry is `not_sent`.
- **Cause:** A read-only call looks for no outcome. `findEarlierReceipt` looks only for a fence, which a shard with an outcome does not store.
- **Fix:** The SDK also sends the unbound encoding if the home shard has an outcome from before a rejecting version was replaced.
- **Cost:** Such a call needs every shard. It is refused even if no earlier attempt was, for 36 hours after the upgrade. That refusal is true, since another
  transaction has the key, and `applied` was never repeatable for a read. Storing the refusal beside the other outcome would avoid it, with a new kind of record.
- **Test:** `TestContracts/reused_key_after_a_rollback`, the former expected failure.
