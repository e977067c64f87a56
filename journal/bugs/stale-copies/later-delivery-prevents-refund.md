# A departure did not refund a message that the signer had never started to deliver

**Found by** a model-run test of a deployment.

**How it showed.** The maker shipped a lot while no relay ran. The signer delivered a later lot, or retried a settled one, and then left the destination. The first lot stayed in transit.

**Cause.** A query for an attestation wrote one marker for its channel and shard, so every earlier message counted as attested.

**Fix.** A query writes a marker for each open message that it names. A rejection declares the markers of the departed signers, and a departure counts only if they are all older than the message, or absent.
The refund leaves a record, so a retry no longer infers it from positions. An export's refund is attested only in a block after the departure's, since a query reads the parent's markers.

**Why it is safe.** A page shows the parent's state or an earlier one, so an attested message is open in the parent, and gets a marker, or is settled. No query of a signer is answered after its departure.
The rules for a removed signer's last block, for restarts and for messages of format 3 are [unchanged](removed-signer-strands-transfers.md).

| Other design | Why not |
|---|---|
| A bit in the message's record | A query would read and rewrite up to 128 KiB for each key, outside every budget |
| A marker under the message's ID | The query would have to read that record too. A name needs only its metadata |
| A fixed number of markers, selected by a hash | A busy channel writes all of them |
| A marker for every key of a query | A reader could store records without a bound |
| The verdict deletes the markers | Clients of v0.3.0 declare no such key, and each verdict would need one for each signer |

**Cost.** The source keeps an empty record for each message name and signer. A query makes two lookups for each message, and names at most 32, which is the batch size of every SDK.
In a source of three or more members, each message of another company takes a second query, which an earlier batch's marker could save before.

**Also found.** A gateway listed the keys of a removal for any shard count that a user's call stated, without a bound. A count above the limit now declares none.

**Tests.** `TestLaterDeliveryPreventsNoRefundAfterDeparture`, `TestMarkerOfReusedNameCountsOnlyForItsMessage`, `TestAttestationInTheBlockOfTheDeparturePreventsRefund`, `TestMessageThatMayBeAttestedIsNotRefunded`, `TestDeliveryWithInvalidShardCountDeclaresNoMarker`.
