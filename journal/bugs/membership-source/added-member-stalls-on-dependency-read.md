# A partner's dependency read stalled a collection at its added member

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** After one member replaced another in two collections, the newcomer's executors waited for a position that they had, and its clients could not read the dependency.

**Cause.** The newcomer's directory omits an added member that was removed again. A founder of the smaller collection was thus missing from the larger one, which was no superset there.

**Fix.** Supersets follow from every seat owner, including those in a join block, and from the join block's own vector. Profiles have the company's approvals of its own addition and of removals, so clients find the same ones.

**Failed attempt.** Profiles first had the join blocks. A model-run test showed that a client of v0.3.0 refuses one of format 4 (`TestProfileOfAddedMemberHasOnlyContentOfFormat3`).

**Cost.** A profile grows by those approvals. The newcomer needs new profiles to send such a read.

**Test.** `TestAddedMemberExecutesReadsAfterReplacingAMember` and `TestRandomMembershipSequences`.
