# A restore that closed a collection undid a purge for good

**Found by** a model-run test of restores and closures.

**How it showed.** A company lost its orderers and its partner. The restore closed the shared collection before a purge, and told the operator to repeat that. The purge was refused with `collection_closed`,
and the value was a current record that no retention deletes.

**Cause.** A closed collection refused every write. The same kept any personal data in a closed collection for ever.

**Fix.** In format 4, a closed copy executes its owner's transactions that consist only of purges. The owner alone can take the copy to format 4, and name itself as a purger, and the plan says so.
The plan of a restore also warns of lost purges in a closed collection.

**Rejected.** Carrying the lost purges in the restart. That helps only if a surviving executor knows them, and puts key names into the log in clear.

**Cost.** Members' closed copies can differ in purged records. Protected keys stay protected.

**Test.** `TestClosedCollectionAcceptsItsOwnersPurgeFromFormat4`.
