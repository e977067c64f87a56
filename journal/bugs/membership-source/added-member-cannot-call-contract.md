# An added member could not call a recently upgraded contract's read-only functions

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** `unknown_contract`, for the digest of the replaced version.

**Cause.** A call with an idempotency key inspects the recently replaced versions, and an export omits their sources.

**Fix.** The client of an added member skips a replaced version whose source its company lacks. That company cannot have called it.

**Rejected.** Exporting those sources would change the certified roots, and not help a member that has already joined.

**Cost.** One more query for each such call, for 36 hours after the upgrade.

**Test.** `TestAddedMemberCallsAContractThatWasUpgradedBeforeItJoined`.
