# A closed source could not apply some verdicts

**Found by** a model-run test of [the refund after a closure](closed-source-loses-goods.md).

**How it showed.** The middle collection of a chain returned a rejected lot upstream from `on_verdict`. After its closure, only the copy of the downstream signer got the verdict, and only the upstream signer could deliver the return.
A verdict whose handler failed, or read a closed dependency, stayed unapplied for good too.

**Cause.** After a closure, no log is common to two members. The contract could not change, no verdict reached a copy whose owner was no signer, and a message's ID depended on its position in one copy.

**Failed attempt.** A closed copy refused each verdict whose handler sent through any other signer. That ended the silent loss, but returned nothing.

**Fix.** In format 4, a copy's owner can settle every open message without the other members' nodes:

- It replaces the contract alone. The new version must keep the channel lines, and only the handlers of open messages run.
- A message from `on_verdict` takes its nonce from the settled message, so it has one ID in all copies. If its signers also sign the settled message, their relays suffice.
- Otherwise the signers export the verdict, and the other member imports it. Its copy verifies every signer's attestation, as the open collection would have.

No automatic form of the last step exists: the upstream signer's nodes get the same input whether the destination accepts or rejects, and no client of one company reaches another's nodes.

**Cost.** An administrator of a copy's owner can change what the handler writes in that copy, and sends on channels that the owner signs alone. Both were that company's word already.
A message with several signers needs [the same data in their copies](closed-copies-return-goods-under-different-ids.md).

**Tests.** `TestClosedSourceReturnsGoodsThroughAnotherSigner`, `TestOwnerOfClosedCopyReplacesUnusableVerdictHandler`, `TestClosedCopiesOfAllSignersReturnGoodsWithOneMessage`, `TestForwardedVerdictNeedsClosureAndEverySigner`.
