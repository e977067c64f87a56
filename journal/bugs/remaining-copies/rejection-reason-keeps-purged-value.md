# A purged value stayed in the reason of a rejected message

- **Found by** a model-run test of transfers and purges.
- **Symptom:** A destination's handler quoted a record in its refusal. After that record's erasure, the value was still in the executor's base, and a repeated call printed it.
- **Cause:** The text was stored in the message's record, which is permanent.
- **Fix:** From format 4, the record keeps a text only if that is a part of the contract's source. Any other one is only in the result of the delivery that ran the handler, which a retention deletes.
- **Cost:** A sender whose message another client or a relay completes does not learn a computed text, or the error of a failed handler.
- **What remains:** The texts that format 3 has stored. Removing them would change the signed state of a base.
- **Tests:** `TestMessageRecordKeepsOnlyLiteralRejection`, in both formats.
