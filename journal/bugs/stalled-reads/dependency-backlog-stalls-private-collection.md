# One read of a backlogged dependency stops a private collection

**Found** by a model-run test of overload, on v0.3.0.

**Symptom.** An executor restarted with 25 s of a shared collection to execute, on 0.3 of a core. After one read of that collection, no put to the private collection got a receipt for 62 s.

**Cause.** Orderers take a height for executable once they have delivered it, however far the executors lag. Blocks execute in order, so the read holds up every later one.

**First fix.** An origin rejected a read while its cluster had owed a release of the dependency for over 5 s. That missed a cross-shard read from another cluster. Under a constant lag
it also failed both ways: it rejected every read while a release was that old, and admitted reads after each release, which then delayed the shard's writes by the whole lag.

**Fix.** Orderers announce how far backlogged executors have come, and the leader treats them as [a cluster that lags](../coupled-progress/lagging-shard-starves-reads.md). Only the submitter's company counts.

**Failed attempt.** Announcing a backlog only while a release was overdue still delayed writes by 7.5 s at a lag of 7 s. Admission stops a cluster's own submissions during a lag, so after each release
none is owed. An orderer now keeps the highest recent latency for 15 s, of the blocks that were delivered after an earlier late release.
The last latency alone delayed writes by 0.8 s, because the lag varied.

**Cost.** Reads wait for the executors' lag. In format 3 they wait until it falls below 5 s. Without releases for the cluster's own clients, a lag shows only at timed checkpoints.

**Tests.** `TestReadOfBackloggedDependencyDelaysNoWrite`, `TestReadWaitsForLagOfExecutorsAndDelaysNoWrite` and `TestReadBehindOverdueReleaseWaitsOutsideLog`.
