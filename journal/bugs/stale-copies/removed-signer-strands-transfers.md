# After its signer had left the destination, a source kept sending goods that never arrived

**Found by** a model-run test of the documented limits.

**How it showed.** Each shipment stayed in transit until the source's members refunded it by hand.

**Cause.** Only the signer connects the two ends, and its copy of the destination [attests no verdict](removed-signer-doubles-refunded-goods.md). It cannot reject a message either:
a delivery that it submitted before its removal may be in the other members' log alone.

**Fix.** In format 4, the source knows which messages a signer may have attested, since each query for an attestation writes a marker. The signer's closed copy attests its departure, which the
source records in its list of contracts. The source then refuses to send, attests nothing more for that signer, and refunds each message [without the signer's marker](later-delivery-prevents-refund.md).
With several signers, the destination rejects a message that lacks a removed one, and the others attest that verdict as usual.

**Why it is safe.** The source refunds once every signer has either attested the rejection, or departed without having attested the message. Either statement of one honest signer rules out an acceptance.
The second rests on the markers in the source's log, with one exception, which an independent model-written review pointed out. If the signer also closes the source alone, its copy can commit and answer a query that the other members drop,
while their log has the departure. That departure left the signer before this closure, and after its closure of the destination. The attestation therefore comes later than both, and its delivery reaches only the signer's own copy.

| Other design | Result |
|---|---|
| The signer's copy rejects each message that it has not decided | Doubles the goods of a delivery in flight |
| It rejects only messages whose block time follows its closure | Safety would depend on two clocks |
| The signer tells the source, which only refuses later messages | Strands everything that was sent between the removal and the signer's closure, which can take days |
| The signer marks a message with a transaction before it gets an attestation | Clients of v0.3.0 do not send that, and could deliver nothing |
| A marker in the message's record | Each query would rewrite up to 128 KiB, and a query can read a past position |
| The departure in an ordinary record | A send declares only its own keys, so it could not read that |

**Cost.** A transfer into a shared collection takes one more query, before the attestation. Each query for a message writes a marker.
Two alternating runs of `BenchmarkTransfer` each, on four cores of a machine with a load average over 160, could not resolve the cost. A small transfer through the SDK took 229 and 280 ms before, and 234 and 527 ms after.
One client settled 295 and 285 a second before, and 285 and 235 after. One relay settled 121 and 110, and then 101 and 106.

## The signer has left the source

The first fix left all of those messages open: the signer's closure can commit a query that the other members drop, so their markers proved nothing.
They do keep that block's parent. In a source of three or more members, a cluster now attests a message only if the parent's state has its marker. Its first query therefore only writes the marker, and clients since v0.3.0 ask again.
Any member can then record the removed signer's departure, for which the markers of all removed members count, and the refund follows as above.

A message that the signer's own client has sent is attested at once, and is never refunded in this way. A shipment with its delivery therefore costs what it did.
A model-run test found that a retry reported such a refund as `sent`. It now reports `rejected` if the source has a record of the refund, and otherwise `settled`.
Only a relay's delivery of another member's message takes one more query, which was not measured.

## What stays open

**No design settles a message that the signer has attested, and whose verdict it never brought back.** Take two runs in which the signer submits the delivery, and is then cut off and removed.
In the first, the destination's other members commit the delivery. In the second, they drop it. They send a removed company nothing, and the source's other members have no connection to them and none of their keys.
Every node of the source and of the signer therefore has the same input in both runs. A refund doubles the goods in the first, and completing the transfer loses them in the second.
If the signer has left the source instead, the source's members get the same input whether it delivers the message or not, since only it reaches the destination.
In both cases the missing fact must pass between companies that share no collection, which is the guide's manual procedure.

**A relay of v0.3.0** asks for attestations even after its company has left the destination. The source cannot tell those from one that a delivery has used, so it refunds none of them.
Refusing such relays would end every transfer of a rolling upgrade. `TestKnownBugOldRelayPreventsRefundAfterDeparture` shows the case.
A source that has closed without a signer records no removal, so it refunds nothing either.
With several signers, a message also stays open if the source has removed one that the destination still waits for. The others may have attested it, and the removed one may be dishonest, so only the destination could decide it.
All messages stay open in format 3.

**Tests.** `TestSourceRefusesGoodsOnAChannelThatItsSignerHasLeft`, `TestSourceRefundsOnlyUnattestedMessagesAfterDeparture`, `TestRefundNeedsDepartureOrRejectionOfEverySigner`, `TestMessageThatMayBeAttestedIsNotRefunded`,
`TestSourceRefundsWhatItsRemovedSignerCannotHaveAttested`, `TestRunningRelayRefundsSkippedMessageAfterRemoval`, `TestRemovalCountsAsRejectionOnlyOfTheRemovedSigner`.
`TestRandomMembershipSequences` requests both kinds of refund. Its seeds 33 to 132 conserved every lot, with 1,276 applied announcements of a removal.

**What remains is a limit** of [one rule for closures](../../transfers.md#one-rule-for-closures): nothing is doubled, and the members settle the message.
