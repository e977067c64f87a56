# A handler at the key limit refunds nothing after a departure

**Found by** a model-run test of a deployment. **Open.**

**How it shows.** `on_verdict` declares 2,046 keys. After the signer has left the destination, each refund fails with "transaction has more than 2048 distinct keys", and the message stays open.

**Cause.** A delivery reserves two keys. A refund also declares its own record, and a marker for each company that may have attested the message.

**No fix was built.** Either the handler's limit or the transaction's would have to change, and both are rules of execution. A client cannot omit the markers, which prove that the refund is safe.
The manual now states the additional keys. The remedy is a version that declares fewer; the finder's run with 2,044 keys refunded the lot.

**Test.** `TestKnownBugHandlerAtTheKeyLimitPreventsRefundAfterDeparture`.
