# A retention makes no progress in idle collections

**Open.** Known since [the retention of versions](../../version-retention.md) was designed, and reproduced in the simulator.

**Symptom.** With a retention of 8 s and no later transaction, a purged value is still in an executor's files after 5 minutes. An executor that was rebuilt from a base
is not ready after 2 minutes if a dependent is idle. Further transactions, such as those of `cordon retention advance`, end both waits.

**Cause.** A base needs later checkpoints of the collection and of each dependent, and no node creates the blocks for those.

**Tests.** `TestKnownBugIdleCollectionNeverErasesPurgedValue` and `TestKnownBugIdleDependentKeepsRebuiltExecutorUnready`.
