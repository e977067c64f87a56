# A removed member's read stopped another collection at a remaining member

**Found by** a model-run test of retentions, on v0.3.0.

**Symptom.** Three removed members were the quorum of a dependent, and read their last position. The fourth member had deleted that version, and never executed the dependent again.

**Cause.** The deletion assumed that a dependent with a non-member cannot read. Only the voters that know of the removal refuse. It also assumed that a quorum lags by under 60 s when it adopts a dependency.

**Fix.** An executor waits for the dependent's vector if three or more of its members were omitted, or if a quorum without this company is about to adopt the collection.

**Cost.** The remaining members of such a dependent erase nothing until they remove the others from it, or close it.

**Test.** `TestVersionsThatRemovedMembersCanReadAreKept`.
