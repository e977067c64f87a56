# A refusal of a reused key becomes `applied` after a read-only function is restored

- **Status:** Open. No fix was tried.
- **Found by:** an independent model-run test of the [fix for read-only versions](bug-refused-call-applies-under-read-only-version.md).
- **Symptom:** A client calls a removed read-only function with another transaction's idempotency key, and gets the final
  `idempotency_key_reused`. Once the function is restored, a retry is `applied`. No record changes. Before that, a retry is `not_sent`.
- **Cause:** A read-only call looks for no outcome. `findEarlierReceipt` looks only for a fence, which a shard with an outcome does not store.
- **Design:** Send the unbound encoding if the home shard has an outcome from before the rejecting version was replaced. By the code, that
  alone would also refuse the retry of a read-only call that was applied, since nothing records which answer it got. So the executors
  must store the refusal beside the other outcome, and report it in outcome queries. Setting `wasValid` for an earlier read-only encoding
  would replace the `not_sent`.
- **Test:** `TestContracts/known_bug_reused_key_after_a_rollback`, an expected failure.
