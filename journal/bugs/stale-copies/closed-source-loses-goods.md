# A lot that was rejected after its source's closure was in neither collection

**Found by** a model-run test of the documented limits.

**How it showed.** The lot stayed in transit in the closed source, which accepted no correction. The relay ordered another refused transaction every 10 s.

**Cause.** A closed collection refused every verdict.

**Fix.** From format 4 on, a collection that is closed for all members runs `on_verdict`. Each member continues its own copy, so the attestation of the copy's owner suffices.
A copy that was closed in format 3 needs only its owner's approval of format 4, and then refunds. Until then the client names that step, and a relay retries every 10 minutes.
`collection close --check --profile` counts the open messages.

**Rejected.** Refusing the closure while a message is open gives a veto to any member that keeps sending.

**Cost.** The copies of a closed collection can differ: only a signer's gets the verdicts, unless they are [forwarded](closed-source-strands-returned-goods.md).

**Tests.** `TestClosedSourceRefunds`, `TestClosedSourceRefundsOnceOnItsOwnersAttestation`.
