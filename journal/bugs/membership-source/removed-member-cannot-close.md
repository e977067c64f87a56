# A removed company could not close two collections that read each other

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** Each closure was refused because the other collection was open.

**Cause.** After additions each was a dependent of the other, and a dependent had to close first.

**Fix.** The collections of a cycle may be approved in any order. Orderers start their closures once all are approved and every block that they name is held.

**Rejected.** Keeping the relation acyclic does not help the logs that already have a cycle.

**Cost.** The first one stays open until the last approval.

**Test.** `TestRemovedMemberClosesCollectionsThatReadEachOther`.
