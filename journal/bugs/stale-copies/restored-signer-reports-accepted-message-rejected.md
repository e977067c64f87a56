# After a restore, the retry of an accepted transfer reported it as rejected

**Found by** a model-run test of format 4, before its release.

**How it showed.** The signer restored its site, so its copy of the closed destination lacked an acceptance and counted as departed. The retry of that shipment exited with 7.

**Cause.** The SDK took every settled message without a verdict in its copy for a [refund after the departure](removed-signer-strands-transfers.md).

**Fix.** It reports a refund only if the source has [a record of it](later-delivery-prevents-refund.md). Otherwise the status is `settled`.

**Test.** `TestSettledMessageFromBeforeTheLastAttestationIsNotReportedAsRefunded`.
