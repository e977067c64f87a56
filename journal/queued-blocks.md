# A starved node that every quorum needs: its own work

## Problem

After a node of each tier is killed, all survivors are needed. In [the second trial](second-trial.md), one company dropped load because of an executor with half of its CPU time, and one because of a filter with 0.44 of a core.
[Longer intervals](slow-survivors.md) lower such a node's demand. What can the node save by itself?

## The executor

It had a fifth of a core idle, so it was not only short of CPU time. Its median block took 62 ms, but the slowest 1% took 1.5 s. Every job waited behind the jobs of other collections: a shard section took 12.8 ms at the median
and a cross section 6.2, against 0.9 and 0.5 at its peer. A collection needed two such waits per block, one after the other. That sufficed for a small collection, but not for the private one, which has most of the transactions.

`experiments/fullsize` reproduces that with `-observe distributor-c -slow distributor-c-s2-executor2 -slow-share 0.5 -slow-cost 2.5 -slow-stall 3 -phases warmup:1,peak:2,killed:5`.
Another shard then waited 52 / 367 ms for values and queued for 359 / 1,616, at the median and the p99. On the real machines those were 42 / 379 and 293 / 1,560.

| Option | Private transactions, median / p99 ms, in two seeds | Decision |
|---|---|---|
| Two jobs per block | 2,591 / 6,101 and 4,340 / 8,488 | |
| **A job continues with the planned blocks behind its own, and one job stores them** | 1,307 / 3,102 and 3,357 / 7,636 | Kept |
| One queue for all collections, oldest block first | Not built | A partner's long jobs would then hold the other collections |

The model's node is saturated in both rows, because its cluster still got 190 blocks a second, and the real one 100. With jobs that each wait 20 ms and no other limit, 40 blocks now take about 45 jobs in a row instead of 80.

**Wrong guess: two blocks per job.** The other shards send the values of the next block only after they have this shard's values of the current one, and a job takes its inputs when it starts.
A needed executor therefore completes one block per job. One that lags behind its peers already has the values, and completes up to four.

[Announced sessions](announced-sessions.md) removed the other large wait of such executors, whose preparation took 78 ms at the median.

### Before the fault

A starved executor that is not needed yet lags, and that backlog must drain after the fault. These runs had `-slow-cost 2`, 4 s of each phase, and [intervals that follow a collection's backlog](collection-intervals.md). Cells are of two seeds.

| Option | Its writes/s before the fault | Private transactions after it, median / p99 ms | Decision |
|---|---|---|---|
| With the delays by regret | 807; 817 | 1,621 / 2,547; 634 / 861 | |
| **No values for a sibling that has stored their block** | 642; 714 | 825 / 1,253; 548 / 757 | Kept |
| That, with the later [delay policy](release-margin.md) | 639; 671 | 489 / 1,410; 412 / 833 | |
| Also, a backlog of under 4 ms of work is copied only after 600 ms | 609; 676 | 649 / 1,686; 372 / 664 | Rejected. It halved the requests for copies, but the lag stayed at 320 to 360 ms at the p99 |

In the third row, the p99 of each second fell from 1,526 to 522 ms within 4 s in the first seed, and stayed between 509 and 957 in the second.
**The aim of 750 ms is still missed with such an executor.** It is saturated at 420 blocks a second before the fault, and nothing may slow the log down for a node that no release needs.

The rest of an executor's profile is flat: the share's signature has 15%, system calls 13%, the block's attestations 9%, opening submissions 9% and storage 7%. One signature for several blocks would change the stored bytes.
Accepting a header from h+1 filters without its attestations would make the executors' integrity depend on the filters.

## The filter

A profile of the starved filter of row 0 shows that its batches already grow with its lag. Seconds are of 16 s at 40,000 tx/s.

| | The starved filter | Its healthy peer |
|---|---|---|
| All of the process | 3.08 | 3.32 |
| The pairings' Miller loops and final exponentiations | 0.46 | 1.52 |
| Hashing and decoding the signatures of releases | 0.42 | 0.20 |
| Ed25519 verification | 0.52 | 0.38 |
| Socket writes per second | 95 | 643 |

With its peer dead it used 0.39 of a core, of which the process had 0.17, and the same machine used 0.12 without load. Nothing that the filter can share is left, so it is unchanged.

| Option | Estimate, from 170 µs per write and 2.3 ms per MB | Why not |
|---|---|---|
| Orderers write less often while the firewall is slow | 0.025 cores | It adds latency, and a skew between shards that every cross section waits for |
| Only the source sends a block's batches then | 0.025 cores | A stalled source would cost a timeout. The filter may not ask for it, since its load depends on the inner side |
| One batch of the queued blocks' attestations | 0.01 cores | Too little |

## The orderers

An orderer needs no pairing for a release that both filters of row 0 have sent. With one of them dead, it verified the last unawaited bundle of each collection 50 ms after its arrival, which was nearly one pairing per block of a small collection.
Those bundles now share at most 40 batches a second. In a test, 100 bundles in 200 ms take at most 9 batches instead of 100.
