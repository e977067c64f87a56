# The retry of a settled shipment prevented the refund of a later one

**Found by** a model-run test of a deployment.

**How it showed.** A lot was rejected, and shipped again under the same message name. The signer retried its first shipment, and then left the destination. The second message was never refunded.

**Cause.** The retry asked for an attestation by name before it compared the ID. That query marked the later message as attested.

**Fix.** `DeliverMessage`, and `DeliverMessages` for a replayed receipt, first compare the ID with a scan, which writes no marker.

**Cost.** One more query for each such message. A first attempt has none, so the mark remains possible if the name is reused while a client delivers, or if a program passes its first receipt to `DeliverMessages` again.
The message then stays open like any other that the signer had started to deliver.

**Test.** `TestRetryOfSettledShipmentPreventsNoRefundOfReusedName`.
