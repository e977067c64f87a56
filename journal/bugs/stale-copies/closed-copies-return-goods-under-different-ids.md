# The copies of a closed source returned a lot under different IDs

**Found by** a model-run test of [the fix for closed sources](closed-source-strands-returned-goods.md), before its release.

**How it showed.** `on_verdict` returned a rejected lot with a deadline from `ctx.time`, on a channel with two signers. Each relay applied the verdict to its own copy at another time.
Each of the two messages got one attestation, and the verdict was consumed.

**Cause.** A message's ID covers its data, and the fix had only made the nonce equal in all copies.

**Fix.** A closed copy lets a relay send a message with several signers only from a handler that has read nothing but its argument. One that has read a record needs a forwarded verdict, so that the signers control the order.
One that has read the time or the position is refused until it is replaced. Each refusal leaves the verdict open.

**The remainder.** Signers that import verdicts in different orders, or under different versions, can still give the message different data. No copy can detect that, so [the destination does](variants-of-returned-goods-never-settle.md).

**Cost.** More returns need the manual export and import.

**Test.** `TestClosedCopySendsNoMessageWhoseDataMayDifferInAnotherSignersCopy`.
