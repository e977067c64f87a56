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

**Method.** 5d1173ff with default settings and all 2 billion records, on 352 virtual machines (AMD EPYC) with non-adjacent tiers cut, and seven 8-core generators.
Nodes have two cores, except that filters outside the maker have one. A round trip between orderers took 0.9 to 4.5 ms, with a median of 1.4. Each run started from the
preloaded state: executors linked their genesis files from one preload, which took up to 219 s and stored 0.46 to 1.97 GB, so the records fit in memory. After a run an executor held at most 2.6 GB.
A run has 10 s of warm-up and then the phases below, in that order and without a pause. The mixes of the other workloads therefore ran for 15 s, not their 20 or 40.
The killed orderer led its company's private collection if its cluster votes on that, and otherwise the most collections; 28 to 30 of the 32 were leaders.

**These machines were the busiest so far.** At 40,000 tx/s other tenants took a median of 0.3 cores from an orderer or executor, and up to 1.3. About 20 nodes lost over 0.8.

**Every target was missed, and every history passed** with `--allow-dropped`: 14.9 million entries each, none unknown. The generators' clocks differed by up to 60 ms, and the check allowed 100.
A cell is the local p50 / p99, and then the cross-cluster p50 / p99, in ms. A percentage is the share of dropped arrivals, which have infinite latency.

| Phase | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 10,000 tx/s, 10 s | 90 / 141; 91 / 168 | 116 / 205; 111 / 203 | 109 / 241; 114 / 210 |
| 40,000, 60 s | 163 / 303; 167 / 330 | 229 / inf; 204 / 750; 1.3% | 177 / 343; 181 / 374 |
| `wide-transactions` | 156 / 311; 155 / 311 | 210 / inf; 184 / 3,378; 1.8% | 171 / 313; 170 / 313 |
| `dependency-reads` | 140 / 478; 1,304 / 2,787; 0.03% | 162 / 2,089; 932 / 2,322 | 144 / inf; 2,609 / inf; 6.3% |
| Its p99 of staleness | 85 | 70 | 42,785 |
| `hot-records`, uniform | 167 / 284; 237 / 969 | 183 / 313; 258 / 1,303 | 145 / inf; 14,454 / inf; 16% |
| Zipf | 152 / 259; 225 / 413 | 154 / 250; 209 / 325 | 233 / inf; 2,428 / inf; 11% |
| Hotspot | 147 / 253; 202 / 398 | 140 / 238; 200 / 308 | 162 / inf; 302 / inf; 4.4% |
| 40,000, 5 s | 187 / 425; 188 / 967 | 185 / 484; 185 / 529 | 189 / 726; 224 / inf; 1.1% |
| A node of each tier killed in every cluster, 15 s | 292 / inf; 338 / inf; 6.2% | 334 / 2,744; 321 / 2,499 | 468 / inf; 15,494 / inf; 12% |
| Their return, 30 s | 173 / inf; 204 / inf; 2.2% | 210 / 1,937; 216 / 1,045 | 341 / inf; 2,234 / inf; 24% |
| The longest commit gap of those two | 10,760 | 1,527 | 33,925 |
| 80,000, 10 s | 183 / 417; 210 / 531 | 256 / inf; 235 / inf; 13% | 306 / inf; 421 / inf; 7.9% |
| 140,000, 10 s | 276 / inf; 290 / 7,156; 2.8% | 350 / inf; 318 / inf; 22% | 357 / inf; 627 / inf; 10% |
| 200,000, 25 s | 750 / inf; 393 / inf; 18% | 393 / inf; 356 / inf; 29% | 3,315 / inf; 4,063 / inf; 41% |
| Completed tx/s in that phase | 154,562 | 142,980 | 113,440 |

The uniform phase inherited the backlog of `dependency-reads`, so its p99 is no baseline for the hot keys. By the medians, hot keys cost nothing in runs 1 and 2.
Steps above 200,000 tx/s were not run, since the machines were already saturated. These are the medians over all nodes of a role in run 1:

| Offered tx/s | Cores of an orderer, a filter, an executor | The same with the kernel and the tunnel | Ordering, firewall and executor stage, ms | Blocks/s |
|---|---|---|---|---|
| 10,000 | 0.41, 0.21, 0.33 | 0.77, 0.40, 0.58 | 37, 41, 2 | 253 |
| 40,000 | 0.55, 0.28, 0.51 | 0.97, 0.49, 0.83 | 66, 74, 8 | 345 |
| 200,000 | 0.63, 0.29, 0.71 | 1.02, 0.50, 1.08 | 110, 180, 25 | 252 |

### The machines, the records or the code?

To tell these apart, both releases then ran once on the same machines with 200 million records: 5 s at 10,000 tx/s, 30 s at 40,000, and 10 s each at 140,000 and 200,000. Both histories passed with `--allow-dropped`.

| Build | 10,000 tx/s | 40,000 | Completed of 140,000 and 200,000 |
|---|---|---|---|
| v0.2.0 (315a6fc) | 136 / 233; 136 / 274 | 191 / 988; 207 / 469; 0.02% | 118,452 and 151,458 |
| 5d1173ff | 112 / 296; 118 / 286 | 208 / inf; 208 / 8,234; 4.5% | 113,121 and 148,922 |

A tenth of the records was no faster, and v0.2.0 had nearly twice the median that it had on the earlier machines. So the machines probably explain most of the difference from the tables above.
**These runs show no gain over v0.2.0 at 40,000 tx/s or above,** and at that rate 5d1173ff was worse, with 301 blocks a second against 208. One run each cannot separate that from the varying steal time.

### Open problems

**Two slow executors of one cluster throttle their whole company.** A reply needs two of three executors. In all four runs that dropped arrivals of the plain mix at 40,000 tx/s without a fault,
two executors of the maker's shard 2 lost 0.9 cores or more, and only the maker's clients dropped any. In runs 1 and 3 only one did, and nothing was dropped.
Run 1's outage fits this too: one executor of `distributor-c` already lagged by 11 s when another of its cluster was killed, and that company had 95% of the drops.
It appears that nothing slows the blocks for a single lagging executor, so its cluster then cannot lose another without a delay.
`TestLaggingExecutorAnswersSoonAfterPeerCrash`, which failed [until executors copied blocks](lagging-executors.md), reproduced that in the simulator: after 10 s of load on an executor that needs 3 ms per event, a receipt takes about 11 s.
At 10 ms per event, none came within 5 minutes. The simulator's run queue has no bound, unlike a socket, and we have not examined whether a real executor would also stay behind.

**Run 3 did not recover from `dependency-reads` until the load ended.** From that phase on, at 40,000 tx/s and with no node killed, `all` changed its leader six times in 7 s, and a
collection of three members gave no receipt for 42 s. Dependency reads in shared collections, and some of the maker's transactions in `all`, waited for up to 220 s. Another collection later gave no receipt for 81 s.
All were answered about 75 s after the last arrival, without a restart. The orderers of the maker's shard 0, which votes on `all`, used 0.9 to 1.0 cores in that phase with little steal time,
which suggests a saturated event loop. All 40 logged refusals to vote were for a stale dependency position. No profile was taken, so **the cause is unknown, and the collapse above cannot be called fixed.**
Runs 1 and 2 drained and read back within 19 s after 200,000 tx/s. They too had a cross-cluster median of about 1 s in `dependency-reads`, with orderers at one core.

### Three sites, and silent leaders

Each ran once with 5d1173ff, and both histories passed, the first with `--allow-dropped`.

- **Three sites,** 60 to 63 ms apart, with 2 billion records, for 40 s at 40,000 tx/s. The cross-company p50 / p99 was 310 / 715 ms, and the private one 190 / inf.
  The maker's clients dropped 8.6% of all arrivals, with its slow executors as above.
- **Silent leaders,** with 200 million records and only 20,000 tx/s. One orderer of every cluster, chosen as above, was stopped for 10 s with its connections open.
  The longest commit gap was 1,697 ms, the p99 was 747 local and 1,315 cross-cluster, and nothing was dropped.

A rehearsal on 33 machines passed all three of its histories, and found a fault in our reset script that would have cost a run.
