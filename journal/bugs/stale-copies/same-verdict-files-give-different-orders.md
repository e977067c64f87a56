# Signers that imported the same files in the same order returned different data

**Found by** a model-run test of forwarded verdicts, before their release.

**How it showed.** Two signers had exported two verdicts in different orders. Both imported all files in one order, as the guide says. Their copies numbered the returns differently, so neither lot arrived.

**Cause.** A copy ran the handler as soon as it had its owner's attestation, also for a forwarded verdict. Each copy therefore followed the order of its owner's file.

**Fix.** A forwarded verdict needs every signer in every copy, so the line that completes it is the same everywhere. If the data still differs, [the destination rejects it](variants-of-returned-goods-never-settle.md).

**A bug of that fix.** A second model-run test found that the rejection of a variant could then never be forwarded, since each signer exports only its own variant's. Another signer's attestation now counts for any variant with the nonce.
The owner's must be exact, because a destination in format 3 decides each variant separately. A copy whose owner is no signer relies on the destination's format 4.

**Cost.** A signer must import the other signers' files too, as other members did already.

**Tests.** `TestCopiesThatImportTheSameFilesSendTheSameFollowUps`, `TestClosedSourceReturnsGoodsAfterItsCopiesHaveSentDifferentData`.
