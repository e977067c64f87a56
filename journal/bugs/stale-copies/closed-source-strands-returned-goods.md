# A closed source's `on_verdict` sent a message that no signer could deliver

**Found by** a model-run test of [the refund after a closure](closed-source-loses-goods.md).

**How it showed.** The middle collection of a chain returned a rejected lot upstream from `on_verdict`. After its closure, only the copy of the downstream signer got the verdict, and only the upstream signer could deliver the return. No relay warned.

**Cause.** After a closure, no log is common to two signers.

**Fix, in part.** A closed copy refuses a verdict whose handler sends on a channel with any signer but its owner. The first message stays open, and the relay names the cause.

**Still open.** The lot is not returned. The other signer's copy would need the verdict's attestation, and no client of one company reaches another's nodes. The upstream members must correct their record by hand.

**Tests.** `TestClosedSourceSendsNoMessageThatNeedsAnotherSigner`, and `TestKnownBugClosedSourceCannotReturnGoodsThroughAnotherSigner` for the rest.
