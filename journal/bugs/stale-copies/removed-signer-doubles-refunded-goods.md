# A removed signer's relay delivered a message that the source had refunded

**Found by** a model-run test of transfers and removals.

**How it showed.** A channel's only signer was removed from the source, whose other members refunded an open message. The signer then closed
its stalled copy alone. Its relay delivered the message from that copy, and the lot existed at both ends.

**Cause.** Executors attested the message records of every closed copy. A copy that a minority has closed is a frozen branch of a log that may go on.

**Fix.** Such a copy speaks for no collection. From format 4 on, its executors refuse to attest. Attestations are signed results, so in format 3 the client enforces the rule: between obtaining an attestation and
using it, it submits a delivery without one to the same copy. Only a minority's copy refuses that as `collection_closed`. The guide's recovery now
deletes the destination's line before the refund, which also stops an attestation that a client obtained earlier.

**Rejected.** A check before the attestation misses a closure between the two. Orderers could withhold each bundle with a message root, but it holds other clients' replies too.

**Cost.** In format 3, a batch of messages takes one more transaction at each shared end. A relay of v0.3.0 makes no check, so only format 4 stops it.

**Tests.** `TestRemovedSignerDeliversNoRefundedMessage`, `TestMinorityCopyAttestsNothingFromFormat4`, and `TestLotsAreConservedAcrossClosuresAndRemovals` for each pair of changes at the two ends.
