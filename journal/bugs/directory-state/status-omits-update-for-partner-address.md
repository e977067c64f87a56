# `company status` reports no open step after a partner's new address

**Open.**

**Found by** a model-run test of the status.

**Symptom.** After `add-peer` has stored a partner's new address, the status says that no step is open. The orderers keep the old address until the next update.

**Cause.** The digest of what the last update has issued omits addresses.

**No fix was tried.** The directory could record which of a partner's addresses it has issued.

**Test.** `TestKnownBugPartnersNewAddressIsNoOpenStep`.
