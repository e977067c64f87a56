# A partner's dependency read stalled a collection at its added member

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** After one member replaced another in two collections, the newcomer's executors waited for a position that they had, and its clients could not read the dependency.

**Cause.** The newcomer's directory omits an added member that was removed again. A founder of the smaller collection was thus missing from the larger one, which was no superset there.

**Fix.** Supersets follow from every seat owner, including those in a join block, and from the join block's own vector. Profiles have the join blocks and the approved removals, so clients find the same ones.

**Cost.** A profile grows by its company's join blocks. The newcomer needs new profiles to send such a read.

**Test.** `TestAddedMemberExecutesReadsAfterReplacingAMember` and `TestRandomMembershipSequences`.
