# A restore was accepted although a dependent could never execute again

**Found by** a model-run test of restores.

**How it showed.** The executors discarded their later blocks, and then waited for ever for the history of a dependency.

**Cause.** They had installed a base of the dependency after the orderers' backup. Each executor compared only a collection's own base with its own shard's checkpoint, and the plan compared nothing.

**Fix.** An executor reports, for each collection, the lowest checkpoint after which no block reads below an installed base. The plan compares that with every shard's checkpoint, and names the stores to
replace by a backup. Each executor repeats the check before it discards anything.

**A limit.** A running executor cannot read its blocks for a backup's report, so that has only the collection's own base.

**Cost.** `node report` and the start after a restore read a logarithmic number of headers per dependent.

**Test.** `TestAcceptedRestoreEndsWithEveryCollectionAnswering`, `TestExecutorsBaseMustNotPassAnyShardsCheckpoint`.
