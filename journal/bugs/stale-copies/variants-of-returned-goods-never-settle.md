# Goods that a closed source returned stayed in transit, or arrived twice

**Found by** a model-written review of [the earlier fix](closed-copies-return-goods-under-different-ids.md), before its release, and reproduced in tests.

**How it showed.** `on_verdict` returned a lot on a channel with several signers. They had applied the verdicts in different orders, or under different versions, so their copies sent different data.
Each variant had one attestation, and the lot was in neither collection for good. After a restore and a new approval, a copy sent the lot again with other data, and it arrived twice.

**Cause.** The destination knew a message only by its ID, which covers the data. The data of a closed copy depends on more than the common log.

**Fix.** A message from a closed copy, a *follow-up*, has a nonce of another length, so its signers attest that it is one. The nonce depends only on the message's name and on the settled message's nonce.
From format 4 on, the destination keeps a record under it, and gives all variants one verdict. It rejects them once every signer has attested some variant without agreeing, or 30 days after the first attestation.
Each copy then runs `on_verdict` for its own variant. A message that this sends again has one nonce in all copies, and arrives if they now agree.

**Why it is safe.** The handler still runs only on data that every signer has attested, and now at most once for each nonce. A rejection is the destination's final decision, whatever prompts it.
A variant inherits an acceptance only if its signer has also attested the accepted one, so its copy has sent those goods before.

| Other design | Why not |
|---|---|
| Leave the data out of a follow-up's ID | A destination in format 3 could verify none, and its members would have a veto over every return |
| Deliver one signer's data | That signer could invent goods |
| One copy leads, and the others apply a verdict only with its attestation of the result | Every verdict would need an export, also one whose handler sends nothing |
| A command withdraws a follow-up, instead of the timeout | Goods stay in transit until an operator notices |
| Number a handler's messages, instead of naming them | After a restore, a version that omits the first message would lose the second |

**Cost.** One more permanent record for each follow-up. A signer that imports a verdict over 30 days after another gets a rejection. A relay of v0.3.0 delivers no follow-up to a destination in format 4, and is told to upgrade.

**What remains.** A destination in format 3 decides each variant separately. Once it has format 4, the relays' next deliveries settle the open ones.
A follow-up that it had accepted and settled before has no record under its nonce, so a later restore of the source can still repeat it with other data (`TestKnownBugVariantAcceptedInFormat3ArrivesAgainAfterRestore`).
The restored copy has the same state whether or not it had sent a variant. The destination knows an accepted one only by a hash of its data, which the copy has lost.
Neither end can therefore tell the two cases apart, and every rule that delivers the first variant also delivers the second. It takes a version or a record that changes the data, and the approval that a restore requires after a comparison of both ends.

| Attempt | Result |
|---|---|
| No destination in format 3 can verify a follow-up | It gives no verdict either, and a collection with a departed member keeps its format. Each return would then be stranded, without any restore |
| A restored copy sends no follow-up, or the destination rejects those | The copy then refunds goods that have arrived |

A handler that sends every rejected message again, with its ID or the data that differed, is rejected without end, as it is by a destination that refuses each attempt. No goods are lost, and a corrected version ends it (`TestHandlerThatResendsTheRejectedIDLosesNoGoods`).

**Tests.** `TestClosedSourceReturnsGoodsAfterItsCopiesHaveSentDifferentData`, `TestDifferentVariantsOfFollowUpAreRejectedAndCanBeSentAgain`, `TestFollowUpThatOneCopyNeverSendsIsRejectedAfterTheTimeout`,
`TestRestoredClosedCopiesReturnGoodsOnceFromFormat4`, `TestFollowUpNeedsTheRecordOfItsNonce`.
