# A write that was not sent had reserved its idempotency key

- **Found by** a model-run test of a documented limit.
- **Symptom:** A write ended as `not_sent` while its record's shard was down. A corrected write with that key was refused as a reuse, although no outcome existed.
- **Cause:** The client did not count the key's claim as a send.
- **Fix:** Once a claim, a lock or a fence has left the client, a failure is `unknown`.
- **Cost:** A write whose key's shard has stopped executing is `unknown`, although it cannot apply without a retry.
- **Tests:** `TestWriteIsNotSentOnlyIfItsKeyStaysUnused`. `TestWriteIsNotSentWhileItsKeyCannotBeChecked` now expects `unknown` where a claim was sent.
