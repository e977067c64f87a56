# A collection never adopted a dependency after gaining a member that was removed from another

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** The adoption stayed pending, the leader changed continually, and the newcomer's audit called the log invalid.

**Cause.** A longer vector has all of its entries checked again. One named a block from after the newcomer's removal.

**Fix.** In format 4, an entry whose block a member lacks is treated like a pruned one. In format 3 the adoption is not ready, so no leader is blamed for it. The audit skips an entry of the company's own join blocks whose block it lacks.

**Cost.** An existing case needs format 4.

**Test.** `TestCollectionThatNamesALostBlockAdoptsADependency`.
