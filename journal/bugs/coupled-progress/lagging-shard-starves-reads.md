# A shard with a constant lag starves dependency reads

**Fixed for a lag of up to 50 s, and in format 3 of up to 5 s.** [Longer lags](#a-lag-above-50-s) are fixed in part. Found while looking for the cause of [the collapse under `dependency-reads`](../../separate-machines-latency.md#open-problems), by a model-written review and in the simulator.

**Symptom.** A shard gets every block of a dependency, but late. Its reads then wait until the writes to that dependency end. One run of each delay, with a write every 100 ms for 10 s after the read:

| Delay | 300 ms | 450 ms | 600 ms | 800 ms |
|---|---|---|---|---|
| Latency of the read | 0.2 s | 0.4 s | 1.3 s | 11.4 s |

**Cause.** A read needs a height that is executable at the shard and no older than `requiredAge`, 500 ms, at the voters. Both bounds advance with the dependency, so
they never meet. With up to three members a quorum needs every member, so one lagging cluster stops the reads of all.

**Blocked reads then add load.** Each origin's probe asks every orderer of every member for an announcement every 150 ms, and each answer evaluates all probes again. The simulator ran 4 companies
with 8 shards and 10 collections for 3.5 s, at 3,000 tx/s. Other companies' messages reached one seat of the common collection 900 ms late. One run of each:

| | Only writes | 60% reads of the common collection |
|---|---|---|
| Announcements and their requests at one lagging voter, in and out | 0 | 26,868 |
| All other messages there | 16,996 | 16,815 |
| CPU time in all orderers' `HandleMessage`, with the simulator's cheap cryptography | 11.7 s | 34.9 s |
| Of that, in `ReadGate.handleProgress` | 0 | 15.3 s |

Without the delay, reads made no measurable difference in 1 s: 5.3 s against 5.2 s.

**Relation to the collapse.** In run 3's phases from 80,000 tx/s on, the median orderer sent 1,078 to 1,500 announcements and requests per second, against 254 to 533 in runs 1 and 2.
One voter of `all` sent 630 to 791 requests per second, near the 847 of a probe that asks 127 orderers. That fits reads that stayed blocked. It does not show what first saturated that voter:
in `dependency-reads`, it used 0.8 to 1.0 cores in all three runs, with few announcements. That needs a profile at full load.

**A small profile.** `dependency-reads` ran once on real processes, with its 8 companies and 60 collections, 2 shards and 1,500 tx/s, on 8 cores of a busy machine. Two of the maker's voters
of `all` gave 339 samples in 25 s. Neither was saturated, so these shares are only hints.

| Work | Share of the CPU time |
|---|---|
| Client signatures, off the event loop | 16% |
| Vote signatures, on the event loop | 14% |
| System calls | 17% |
| Handling offered batches | 6% |
| `Share.GetToleratedInterval`, which overlaps the previous row | 5% |
| Handling announcements | 1% |

**The best suspect for the saturation** is quadratic, and starts only under overload. Each urgent batch runs `pool.watchLeader`, which scans the whole queue. Its `verifyPostponed` calls `canPostpone` for each
postponed entry, and that computes the leader timeout and the block interval again. The rechecks of reads also compute the timeout for each entry. Once orderers request a block interval,
each such computation scans the requests of every cluster of every member: 2.4 to 3.3 µs with 128 requests, in three runs of a microbenchmark. As an estimate, 600 urgent batches per second over 300 postponed entries
would take half a core.
The timeout is now computed once for each scan, and a probe is evaluated at most every 20 ms. Neither was the main cause of [the collapse](../stalled-reads/waiting-reads-keep-voters-overloaded.md).

**Fix.** In format 4, a voter measures freshness at the arrival of a batch, so the bound of a waiting read stays fixed. The leader relies on that only after it has offered the batch to every voter.
A vector has one entry per dependency, so another shard's read can still raise it. The leader then orders the read at once if the shard's lag is steady and at most 5 s, as it does in format 3.
An origin no longer rejects reads while the cluster that they wait for advances. One simulator run of each, with eight reads:

| Case | Longest lag | Reads | The shard's plain writes |
|---|---|---|---|
| Format 4 | 1.4 s | 1.3 to 2.1 s | 13 ms |
| Format 4 | 8.5 s | 7.5 to 9.2 s | 15 ms |
| Format 4 | 16.5 s | 15.5 to 17.2 s | 14 ms |
| Format 4, a member's seat of the dependency lags | 3.0 s | 3.5 s | 16 ms |
| Format 4, reads on every shard | 4.5 s | 3.3 to 5.0 s | Up to 4.5 s |
| Format 3 | 4.5 s | 3.0 to 5.9 s | Up to 4.7 s |

**A lag above 5 s** still starved a shard while other shards read the dependency. Positions never decrease, and a shard executes in order. Either the lagging shard's read starves, or its
later transactions wait, or the other shards' reads do. Only the last keeps the promise that a dependency delays just the transactions that read it. The leader therefore raises no entry above the bound of such a read,
also not through another dependency's vector. The other voters apply a lower limit, and so do not blame it. In a busy collection the waiting batch also expired, after 1,024 blocks,
so the leader now paces its blocks at 65 ms once a quarter of those have passed. One simulator run of each:

| Case, in format 4 | Longest lag | Reads | The shard's plain writes |
|---|---|---|---|
| Another shard reads the dependency | 8.5 s | 7.5 to 9.2 s | 14 ms |
| Another shard reads a collection that reads it | 8.5 s | 7.5 to 9.2 s | 15 ms |
| A write every 4 ms in the reading collection | 9.3 s | 8.5 to 9.9 s | 66 ms |
| The executors lag, instead of the orderers | 7 s or more | 7.5 to 8.7 s | 31 ms |

**Rejected on paper.** Late execution without a limit stops a private shard for the whole lag. Withholding the other reads at every lag would make a short overload offer all of their batches to every voter.
Pacing the dependency lets one member throttle all.

**Failed attempt.** Executing late whenever the entry exceeded the read's arrival height delayed writes by the lag, because the shard's own earlier reads raise it too. The entry must also exceed the shard's height.

**Cost.** A read that waits returns a position as old as its wait. A shard that stops receiving the dependency just after a late read stalls until it resumes.
While a cluster that lags by 5 to 50 s has reads, all of that collection's reads of the dependency wait about as long, also those of other members.

**Tests.** `TestReadWaitsForLagOfShardAndDelaysNoWrite`, `TestLaggingShardExecutesReadLate`, `TestReadWaitsForLagOfMember`, `TestShardThatStopsReceivingDependencyGetsNoLateRead`,
`TestReadMustBeFreshAtArrivalOfEveryBatch`, `TestUrgentBatchComputesTimeoutOncePerScan`, `TestReadsOfOtherShardsDoNotStarveShardWithLongLag`,
`TestClosureOfOtherReadsDoesNotStarveShardWithLongLag` and `TestReadOfLaggingShardOutlivesBlocksOfBusyCollection`.

## A lag above 50 s

The limit was in fact 30 s for the SDK, which [discarded later answers](../overload/late-answers-are-discarded.md). That is fixed.

**Fixed for a submission that only reads,** while the lag is steady and no other read raises the entry. The SDK signs it for five minutes, and voters keep its batch for as long. The batch still expires after 1,024 blocks.
In the simulator, such a read is answered within 10 s after a lag of 70 s, and the shard's writes take no longer than without a fault.
That test writes the dependency every 467 ms. At a delay of 60 s and a write every 100 ms, the follower's window of 512 blocks makes the lag grow, to 126 s in one run, and a read has no receipt after 210 s.
The shard then gets one window per minute, and in between its origins reject the read as stalled. Of six reads at different times, with one orderer per cluster, three took 220 to 260 s and three had no receipt after 300 s.
The origins had [forgotten the rejected client](../stalled-reads/brief-stall-drops-answer.md), which is fixed: such a read is now answered once its shard has the block, if its batch has not expired.

**No fix exists for a transaction that also writes, at a lag L above a minute.** Three promises exclude each other:

1. A copy expires one minute after it was signed, on which the answer "not found" relies. It must therefore be ordered within a minute of its arrival.
2. Its position is at most 1 s older than its arrival. Voters enforce that against modified clients, and cannot tell an encrypted retry from a new transaction, so each copy has its own bound.
3. A dependency delays only the transactions that read it. The shard reaches that position only after L, so it would execute the copy, and every later block, at least L less a minute late.

**Nor can other shards' reads wait that long.** Entries never decrease, so a lagging shard's read delays no later block only if every other read of that dependency waits with it.
Those that write would then expire by the first promise, and one lagging cluster would starve the reads of all members. The leader therefore withholds reads only for a lag of up to 50 s.

**Not attempted.** A longer block interval would let a read-only batch outlive a longer lag in a busy collection, but would delay each write by over 300 ms, also when another read makes that useless.

**Tests.** `TestReadWaitsForLagOfOverOneMinute`, `TestOnlyDependencyReadWithoutWriteOutlivesOneMinute`, `TestKnownBugLongLagStarvesReads` for the boundary, and `TestLoneReadIsAnsweredUnderGrowingLag`.
