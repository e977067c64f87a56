# A partner accepted a seat without a quorum of current keys

**Found by.** A model-written review of the membership changes.

**How it showed.** A company replaced two orderers after both members had signed. Its own `accept` refused the
collection, but the partner's succeeded, and the partner's orderers stayed not ready.

**Cause.** `Sign` and `Accept` checked only the company's own seat.

**Fix.** Both take newer manifests, and check every seat against its company's. A partner that lacks the new manifest,
or has already accepted, is not protected: that needs a way to withdraw an accepted collection.

**Cost.** `sign` and `accept` now fail on an invalid manifest in the exchange directory, as `propose` does.

**Tests.** `TestPartnerRefusesSeatWithTooManyRetiredKeys`. `TestAcceptedCollectionKeepsQuorumUntilItStarts` is an
expected failure for replacements after `accept`.
