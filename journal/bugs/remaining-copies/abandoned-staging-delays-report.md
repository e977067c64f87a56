# Abandoned stagings held back the erasure report

**Found by** the model that wrote the [scan for copies](retry-stores-purged-value-again.md), and reproduced in the simulator.

**Symptom.** While a client kept staging large values without their transaction, the executors reported no erasure, although they had deleted the purged value.

**Cause.** The shard with a transaction's claim stores no outcome, so it staged a retry's values again. The scan cannot tell such values from abandoned ones, and counted both as copies.

**Fix.** In format 4, a shard stages nothing under a claim that precedes its last purge. Values that are staged after a purge then never repeat a transaction from before it,
and those staged earlier are deleted with the purge's block. The scan ignores the stagings of format 4.

**Failed attempt, for format 3.** Reporting the step that is 26 hours older than the staging, instead of nothing. Each repeated claim extends the outcome, so a retry can be arbitrarily late,
and that report could be false. Format 3 keeps the delay, and `cordon status` names it.

**Cost.** After a purge between a transaction's claim and its staging, the client sends the complete transaction.

**Tests.** `TestAbandonedStagingsDelayNoErasureFromFormat4`, which also asserts the boundary in format 3, and `TestErasureIsReportedOnlyAfterStagedValuesOfRetryAreGone`.
