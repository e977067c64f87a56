# After a restore, the retry of an accepted transfer reported it as rejected

**Found by** a model-run test of format 4, before its release.

**How it showed.** The signer restored its site, so its copy of the closed destination lacked an acceptance and counted as departed. The retry of that shipment exited with 7.

**Cause.** The SDK took every settled message without a verdict in its copy for a [refund after the departure](removed-signer-strands-transfers.md).

**Fix.** It reports a refund only if the message was sent after the departure's last attested position. A message of format 3 has no marker, so the SDK also needs either the message's record of format 4, or a destination
that was never restored. Otherwise the status is `settled`.

**Cost.** After a restore, the retry of a refunded message can be `settled` instead of `rejected`.

**Test.** `TestSettledMessageFromBeforeTheLastAttestationIsNotReportedAsRefunded`.
