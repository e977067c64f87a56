# After a removal, a collection could not read collections with all of its members and more

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** `orders` had lost a founder, and could read no collection that lacked that founder.

**Cause.** Supersets were computed from the descriptor alone.

**Fix.** The members that remain after each removal also define supersets. Executors and clients get the approvals of the removals for that. Members approve such a dependency from format 4, since v0.3.0 refuses a configuration with that approval.

**Failed attempt.** The simulator passed while real executors waited for good: `cordon node apply` stripped those approvals from their updates (`TestExecutorKeepsOnlySignedChangesOfFormatsAndMembers`).

**Rejected.** Using only the current members would narrow the supersets at a later addition, and stored approvals would become invalid.

**Cost.** It needs format 4 and new profiles.

**Test.** `TestCollectionReadsADependencyThatLacksARemovedFounder` and `TestRandomMembershipSequences`.
