# A shard waits on a read that is already in the log

**Found** by a model-written review of [the read gate](../../dependency-reads.md). The first case below has no fix, and the other two are partly fixed.

**Symptom.** A block reads a dependency at a height that one shard cannot execute. That shard then answers nothing later in the reading collection.

## The member is outside the quorum

Four or more members order a read while one of them, a, lacks the dependency's blocks. **No fix exists.**

1. One member's outage must not stop a collection whose quorum can omit it. The others cannot tell a's lag in the dependency from an outage, or from a lie, so they must order the read without a.
2. The read copies a value that a lacks. A later transaction on the copy has a result that depends on it, so a cannot answer that one, in whatever order it executes.
3. Only the dependency's log can give a that value: records leave no firewall except as replies to clients. Orderers already fetch that log from the other members, through the seat or
   a [standby](../../../docs/internals/delivery.md#delivery-without-the-seat). The wait lasts as long as that fails or lags.

The argument covers only transactions that depend on the read. That the shard's independent transactions wait too follows from executing and releasing blocks in order.
Step 1 also applies to a partner's backlogged executors, for any number of members.

`TestMemberOutsideQuorumWaitsOnlyAtTheShardOfTheRead` asserts the boundary: the other members, a's other shard and a's private collection keep working, and the shard resumes with the dependency.

## Another shard's executors have stopped, or its cluster stopped after delivering a cross section

Both exceed the fault bounds of one cluster, and have one cause. The running shard lacks the stopped one's values, although all orderers have announced the delivery.

**Fixed** from the time at which the running shard has owed a release of the dependency for 5 s: its company's reads then [wait outside the log](dependency-backlog-stalls-private-collection.md),
whichever cluster is their origin (`TestReadBehindOverdueReleaseWaitsOutsideLog`).

**Open** before that time. A cluster releases nothing for a block without its own clients' transactions. Its orderers therefore get the same messages whether or not the exchange has finished.
`TestKnownBugReadBehindUnobservedExecutorOutageStallsShard` shows both variants.

**No fix exists that leaves the firewall's output as it is.** Take two runs with the same cross section and the same later read. In one, the other shard's executors stop just before that section.

1. Until a release is owed, the orderers of every cluster get the same messages in both runs, since executors send them nothing else. They must order the read in the run without a fault, and so order it in both.
2. In the other run, the read may return a value that the cross section writes, which depends on values that only the stopped executors have. A later transaction can use the read's result, and cannot be answered.
3. Orderers can tell the runs apart only by a release that the cross section causes, and for which the read waits. That is one more timed message through the firewall for each cross section and cluster,
   and [the times of releases carry data](../leaks/release-times-carry-data.md).

Both runs with an outage exceed the fault bounds, where the guarantees promise only safety. These designs were considered on paper:

| Design | Why not |
|---|---|
| Every cluster releases a statement for each cross section, and reads wait for it | It would close the gap. It needs a new kind of release and a signature per block and cluster, and adds the firewall's latency to reads. Beyond the deadlines' budget, each further release widens the timing channel |
| A cluster submits a probe to the dependency after a cross section, and reads wait for its reply | It needs no new kind of release, but as many, and each cluster's probe is a transaction at every member |
| Reads wait for the next existing release | That is a timed checkpoint, 10 s later, and never in a nearly idle dependency |
| A read makes the dependency schedule a checkpoint | Its other members would see the reads of collections that they are not in |
| While a cluster is disconnected, reads wait for a release after its last cross section | It misses stopped executors, and stops reads for the whole outage in the common case that the cluster had executed the section |
