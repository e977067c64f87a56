# A removed signer's copy confirmed a delivery that the destination had dropped

**Found by** a model-run test of transfers under link failures.

**How it showed.** Only the signer saw a delivery's block notarized, and the other members removed it without that block. The signer's closure then committed
the block in its own copy. Its relay took the acceptance to the source, and the lot was at neither end.

**Cause and fix.** Those of [the doubled goods](removed-signer-doubles-refunded-goods.md), for a verdict instead of a message.

**A wrong guess.** The delivery's own receipt seemed to prove that the copy was open. It does not: the closure commits the block in flight, whose header is not closed.
The query for an attestation can be in that block too. It reads the parent's state, which the others keep if both blocks are of one term. In format 4, a term's first block therefore attests nothing.

**Cost.** A verdict that the signer had not carried back before its closure stays unapplied, even if all members have it.

**Tests.** `TestRemovedSignerConfirmsNoDroppedDelivery`, `TestFirstBlockOfTermAttestsNothing`.
