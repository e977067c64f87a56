# After its signer has left the destination, a source keeps sending goods that never arrive

**Found by** a model-run test of the documented limits. **It is still open.**

**How it shows.** Each shipment stays in transit until the source's members refund it by hand. The relay and the signer's commands now name that remedy.

**Cause.** Only the signer connects the two ends, and its copy of the destination [attests nothing](removed-signer-doubles-refunded-goods.md). It cannot reject a message either:
a delivery that it submitted before its removal may be in the other members' log alone.

| Design, none implemented | Result |
|---|---|
| The signer's copy rejects each message that it has not decided | Doubles the goods of such a delivery |
| It rejects only messages whose block time follows its closure | Safety would depend on two clocks |
| The signer tells the source, which refuses later messages | A send declares only its own keys, so it cannot read that record. Earlier messages stay open |
| The signer marks a message at the source before it gets an attestation | Safe, but adds a transaction to every transfer, which clients of v0.3.0 do not send |
| The query for an attestation writes that mark, and the source refunds an unmarked message once the signer has left | Safe and compatible. It needs a query that writes, and a client that checks the destination before it asks |

No design settles a message that the signer has attested and whose verdict it never saw: only the destination's remaining members know whether it arrived.

**Test.** `TestKnownBugSourceSendsGoodsOnAChannelThatItsSignerHasLeft`.
