# A partner accepted a seat without a quorum of current keys

**Found by.** A model-written review of the membership changes.

**How it showed.** A company replaced two orderers after both members had signed. Its own `accept` refused the
collection, but the partner's succeeded, and the partner's orderers stayed not ready.

**Cause.** `Sign` and `Accept` checked only the company's own seat.

**Fix.** Both take newer manifests, and check every seat against its company's. That protects no partner that lacks the new
manifest, so [delegated keys](../readiness/known-j7-waiting-collection.md) have superseded the check, except for seats that v0.1.0 proposed.

**Cost.** `sign` and `accept` now fail on an invalid manifest in the exchange directory, as `propose` does.

**Tests.** `TestPartnerRefusesSeatWithTooManyRetiredKeys`.
