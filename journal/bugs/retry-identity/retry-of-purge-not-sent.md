# In format 3, the retry of an applied purge ended as `not_sent`

**Found by** a model-written review, and reproduced in a test of the SDK.

**Symptom.** A purge applied, and a contract then protected its key. The retry was `not_sent` with `key_protected`.

**Cause.** The SDK's check of protected keys, which stands in for the rule of format 4, preceded the lookup of the idempotency key.

**Fix.** A purge that fails the check is still sent if its idempotency key has an outcome. The executors then answer from that.

**Cost.** One query of every shard before such a purge with a chosen key ends as `not_sent`.

**Test.** `TestRetryOfAppliedPurgeGetsItsReceiptAfterTheKeyIsProtected`.
