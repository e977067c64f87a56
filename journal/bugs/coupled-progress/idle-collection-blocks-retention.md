# A retention made no progress in idle collections

Known since [the retention of versions](../../version-retention.md) was designed, and reproduced in the simulator.

**Symptom.** With a retention of 8 s and no later transaction, a purged value was still in an executor's files after 5 minutes. An executor that was rebuilt from a base
was not ready after 2 minutes if a dependent was idle. Only a regular `cordon retention advance` ended both waits.

**Cause.** Deletion waits for evidence in the logs: a transaction that moves the earliest position, checkpoints, and a vector of each dependent that has passed the base.
The nodes waited for that evidence, and left its creation to the operator.

**Fix.** A voter submits what its log has lacked for a period, as [key probes](../../../docs/internals/retention.md#idle-collections). Those are the submissions with which
clients already ask for a collection's key, so no rule changes: the fix works in format 3, and beside partners on v0.3.0.

| Rejected | Why |
|---|---|
| Empty blocks of the leader | They have no position at which to write the horizon, and may not raise a vector. Both would need format 4, and a watch on the leader |
| Probes only after a purge | Orderers cannot see a purge, and an executor's request would be a channel through the firewall. Disks and rebuilt executors need the probes too |
| Stopping once every client's transaction has been erased | The probes cause bases themselves, for which the dependents must read again. A restarted orderer would also have to tell probes from other transactions |
| Skipping a probe after another voter's | A faulty client could then suppress them with a probe that lacks the read or the padding |

**Cost.** A collection with a retention of versions, and each dependent, is never quite idle. Its positions advance, its orderers store 128 KiB per round, and its executors rewrite
its state four times per retention, as they did with the hourly command. The simulator's check for quiescence ignores the probes' timer.

**Tests.** `TestIdleCollectionErasesPurgedValue`, `TestRebuiltExecutorBecomesReadyBesideIdleDependent`, and `TestIdleCollectionErasesWithinItsPromisedTime` with a retention of two days.
`TestOnlyRetentionOfVersionsCausesProbes` covers the other collections.
