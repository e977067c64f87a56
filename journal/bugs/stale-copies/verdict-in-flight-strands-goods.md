# A verdict in flight at separate closures strands the goods that it sends on

**Found by** a model-run test of a deployment. **Open.**

**How it shows.** Two members close a source separately during a partition. Only one copy has the block with a rejection, whose handler has sent the lot on a channel that both sign.
That message waits for the other signer for ever. The first copy exports no verdict for the other, since it has settled the rejected message.

**Cause.** The handler ran before the closure, so its message has an ordinary nonce. No other copy can send that one, and only follow-ups time out.

**No fix was built.** The destination would have to reject an incomplete message once a signer attests that its closed copy lacks it. That is a new attestation and a new rule of execution, which no client can supply.
The goods are not doubled, and the members can correct the records by hand.

**Test.** `TestKnownBugVerdictInFlightAtSeparateClosuresStrandsGoods` shows that such a message gets no verdict.

**What remains is a limit** of [one rule for closures](../../transfers.md#one-rule-for-closures): nothing is doubled, and the members settle the message.
