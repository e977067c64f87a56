# A closed source could not forward the refund after its signer's departure

**Found by** a model-run test of format 4, before its release.

**How it showed.** A closed hub returned rejected lots through another signer, and its outbound signer had left the destination. The lot stayed in transit in every copy, and the export of verdicts was empty.

**Cause.** A [refund after a departure](removed-signer-strands-transfers.md) rests on the markers in the signer's own copy of the source, so there was no attestation to forward.

**Fix.** On request, the source attests the rejection of a message that the departed signer has never attested. The export uses that, and the relay names the export as the remedy.

**Cost.** None.

**Test.** `TestClosedSourceReturnsGoodsAfterItsSignersDeparture`, which also requires that an attested message is not exported.
