# What sets the latency on separate machines

## The pacer's rules, on 66 machines

**Question.** On one machine every node competes for the same cores, so a shorter block interval only adds queueing. Which rule of the pacer sets
the 54 ms of ordering when each node has two cores of its own, and what CPU time does each rule save?

**Method.** Three companies of `pinegate` with two shards and their six collections, 2.2 million records, one node per two-core virtual machine,
non-adjacent tiers cut, and one 8-core generator. A round trip takes at least 2 ms. Each build ran once: 3,500 tx/s for 14 s, and then 14,000
for 17 s, of which the table has the last 12. Every history passed. The ablations are cumulative, and were unsafe prototypes. Stage times, blocks and cores are the maker's medians.

| Build | Local p50 / p99, ms | Cross-cluster | Ordering, firewall p50 | Blocks/s | Cores of an orderer's process, and of its machine |
|---|---|---|---|---|---|
| v0.2.0 | 75 / 112 | 79 / 114 | 35, 29 | 159 | 0.55, 0.83 |
| The base of the ablations | 83 / 134 | 82 / 126 | 37, 33 | 157 | 0.74, 1.14 |
| Early pairing, first copy, no sync of the commit | 66 / 105 | 70 / 111 | 35, 29 | 156 | 0.59, 1.01 |
| No rule on late timers | 63 / 98 | 69 / 123 | 38, 27 | 188 | 0.69, 1.14 |
| Fixed intervals of 4 and 10 ms | 69 / 128 | 80 / 137 | 46, 28 | 186 | 0.66, 1.13 |
| No minimum of 1.5 notarizations | 76 / 114 | 80 / 126 | 38, 32 | 257 | 0.78, 1.29 |
| 422e48a: the whole pacer, with [one sync per vote](vote-log.md) and fewer wake-ups | 62 / 108 | 61 / 94 | 34, 22 | 146 | 0.48, 0.92 |

**The guess was wrong:** no pacing rule sets the ordering time. More blocks made it no shorter, and its p99 longer. The kernel and the tunnel use
about as much CPU time as the orderer, for its 1,700 to 2,200 socket writes a second.

## The full topology

**Question.** With 60 collections, the maker's clusters have twice the blocks of that test bed, and most filters have one core. How much of the
gain remains at 40,000 tx/s, which role limits the rate now, and what happens when a node of each tier dies and returns?

**Method.** `pinegate` with 200 million records on 352 virtual machines, with non-adjacent tiers cut and seven 8-core generators. Filters have one core, except the
maker's. A round trip takes at least 3 ms, and other tenants took a median of 0.1 to 0.2 cores, and up to 1.1. Each build ran once, in this order, on the same machines.

| Build | Offered tx/s | Local p50 / p99, ms | Cross-cluster | History |
|---|---|---|---|---|
| v0.2.0 | 10,000 | 73 / 152 | 81 / 159 | Passed |
| | 40,000 | 106 / 195 | 110 / 235 | |
| 4f0b533 | 10,000 | 59 / 99 | 70 / 149 | Passed |
| | 40,000 | 96 / 987 | 106 / 989 | One generator sent up to 1.7 s late; it later showed 50% steal. The other six had a local 88-91 / 172-176, and a cross-cluster 98-101 / 468-482 |
| 94917b2 | 40,000 | 93 / 191 | 101 / 519 | **Not checked**, since the run never drained. These rows are one generator's |
| | The same, a node of each tier killed | 143 / 744 | 159 / 611 | The longest commit gap was 772 ms |
| | The same, while they return | 114 / 671 | 140 / 576 | |
| | 80,000 | 111 / 239 | 126 / 554 | |
| | 140,000 | 137 / 258 | 171 / 576 | |
| | 200,000 | 196 / 752 | 254 / dropped | |

**From 200,000 tx/s the consortium collapsed, and did not recover.** Five minutes after the steps of 280,000 and 400,000, it completed about 1,000 tx/s,
and two fifths of the orderers used a whole core. Their profile had 87% in `recheckReads`: every announcement rechecked every batch that waited for a dependency.
A saturated loop let the announcements expire, so more batches waited. v0.2.0 has no announcements, and no run on one machine had shown this.

A recheck now pauses the next one in proportion to its size. With 1,000 waiting batches and 1,000 announcements a second, that allows at most 30,000 checks
instead of a million (`TestAnnouncementsRecheckBacklogOfReadsAtBoundedRate`). **The fix has not run on the full topology.**

Reading the other callers then showed the same product twice more. Each block of any dependency rechecked every deferred batch, and at an origin each
announcement evaluated the read of every deferred submission. All three now use `timing.RecheckLimiter`. With 1,000 deferred submissions, 400 announcements
caused 400,000 evaluations, and now at most 12,000 (`TestAnnouncementsRecheckDeferredSubmissionsAtBoundedRate`).
Two companies with four shards, on 88 machines, were then offered steps up to 320,000 tx/s, 8% of them dependency reads. They completed up to 212,000. Back at 60,000, the local p99 was
261 ms from the twelfth second on, and the history passed. Between 160,000 and 320,000, the shared collection changed its leader six times, and the p99 of ordering reached 4 to 5 s. That is not explained.

The cross-cluster p99 of about 520 ms at 40,000 tx/s is a regression too. It began 5 s into the phase, with orderers at half a core.
The likely cause is that the block budget took other tenants for an overload, and requested intervals of 500 ms. That is unconfirmed, because the
traffic counters omitted all message types above 62, the budget's among them. They now count those. With about 20 active collections, lateness must now last
300 ms instead of 100. That has not run there either.

## The full topology, repeated

**Question.** Which transactions make up the cross-cluster tail, and did the two changes above remove it and the collapse? Neither failure appears on one machine or on 66.

**Method.** As above, with 8bc0756, one run, and `--part-companies`. The ranges cover the seven generators. Every receipt was verified, and nothing was dropped, but
**the history was not checked**. The steps above 40,000 tx/s did not run, so the collapse is still untested.

| Offered tx/s | Local p50 / p99, ms | Cross-cluster | Longest commit gap |
|---|---|---|---|
| 10,000 | 51-73 / 105-152 | 57-72 / 112-136 | 214 |
| 40,000 | 69-107 / 123-237 | 73-114 / 166-288 | 279 |
| The same, a node of each tier killed in every cluster | 88-178 / 145-281 | 99-204 / 250-431 | 592 |
| The same, while they return | 81-122 / 135-565 | 92-145 / 379-469 | 443 |

The tail of 500 ms is gone. At 40,000 tx/s the median orderer delivered 400 blocks and made 2,970 socket writes a second, on 0.48 cores, and its kernel used as much again.
Ordering took 36 ms at the median and 101 at the p99. A filter had a certified reply after 10 and 30 ms, but its deadline was 33 and 43. The returning executors started 644 state transfers.

Two mistakes cost the rest of the trial. We set strict `rp_filter` on every interface, which a virtual network does not need, and it dropped all tunnelled packets for ten minutes.
Then the second run's start time had passed when its command arrived, and we released the machines without reading that result or collecting the histories.

## Two billion records

**Question.** No run has had the 2 billion records of the targets, and the fix of the collapse at 200,000 tx/s has not run on the full topology.
With those records, what are the latency from 10,000 to 200,000 tx/s and the cost of losing a leader, a filter and an executor in every cluster, how much do
three runs on the same machines differ, and do their histories pass? One machine has neither the cores nor the disk for that.
