# A closed dependency hid the status of a pruned retry

**Found by** a model-run test of retries under a retention and a closure.

**How it showed.** A write had read a dependency, which then closed, and a retention passed the write. Each retry ended as `unknown` with `dependency_closed`, like a write that had never executed.

**Cause.** Orderers admit no read of a closed dependency, so the SDK takes the outcome from a query. It looked only at complete outcomes, and dropped the status of a reduced one.

**Fix.** The SDK identifies a reduced outcome by the same claim as a complete one, and ends with `history_pruned` and its status.

**Cost.** One claim for each shard with such an outcome.

**Test.** `TestPrunedRetryLearnsItsStatusAfterDependencyHasClosed`.
