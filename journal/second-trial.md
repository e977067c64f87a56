# Intervals by delay, shared writes and delays by regret on 352 machines

## Question

Since [the first trial](flow-lanes-trial.md), the block interval follows the delay, nodes share socket writes, lanes fetch what their voters miss, and the filters choose their delay by regret.
All four were tuned in [a model](full-size-model.md) whose latencies are about half of the real ones. Do T6, T4, T2, T1 and T15 now hold on separate machines, in three runs that alternate with v0.4.0?
What are T3, T13 and the latency after the timing reserve is spent, and where does the time go?

## Method

`pinegate` ran with 4% of its records on 352 virtual machines with two cores, or one for the filters outside the maker. Non-adjacent tiers were cut, and nine 8-core generators offered the load.
A bare round trip took 1.8 ms at the median. In each phase that we counted, 7 to 26 nodes lost over 30% of their CPU time to other tenants.
a0c27cdb ran `targets` of `experiments/trial` three times, alternating with v0.4.0's `faults`. It also ran `lanes` and `wide` once. All eight histories passed `cordon bench check --allow-dropped`.

## Results

A pair is the median / p99 in ms, and a cell lists the runs in order. *Dropped* counts arrivals that the generator never sent.

| Phase | v0.4.0 | a0c27cdb | Step |
|---|---|---|---|
| 90 tx/s, local | 41 / 79; 34 / 67; 33 / 65 | 29 / 50; 28 / 48; 25 / 46 | |
| T1, local | 101 / 175; 85 / 188; 90 / 174 | 76 / 154; 93 / 177; 77 / 269 | **Missed** |
| T1, cross-cluster | 104 / 203; 94 / 280; 90 / 167 | 81 / 155; 106 / 205; 90 / 248 | **Missed** |
| T1 from the 50th second: local, and cross-cluster | | 91 / 264, and 143 / 293 | |
| T6: dropped of 1.2 million | 74,428; 91,810; 134,599 | 0; 1,659; 14,647 | **Missed** |
| T6: longest gap | 1,487; 7,098; 6,698 | 920; 1,662; 2,079 | **Missed** in two runs |
| T6: highest p99 of a 5 s window | Dropped in all | 967; 5,058; dropped | **Missed** |
| T4: p99 of local, and of cross-cluster | | 160, 180; 315, 196; 159, 205 | **Missed** in one run |
| T4: p99 of staleness | | Under 1 in all | Met |
| T2: p99 of local, and of cross-cluster; none dropped | | 452, 489; 881, 758; 710, 577 | **Missed** in two runs |
| T15; none dropped | | 117 / 186; 119 / 190; 116 / 189 | Met |
| T15 with a node of each tier killed | | The full rate, at 208 / 543 | Met in one run |
| T15 at 100,000, and at 150,000 tx/s | | 148 / 426, and 228 / 511 | |
| T3: cross-cluster p99 with uniform, Zipf and hotspot keys | | 248, 240 and 242 | Met in one run, against its own T1 |
| T13: p99 of local, and of cross-cluster | | 196, 228 | Met in one run |

The phases lasted 6 to 15 s, and followed each other in one deployment.

## Where the time goes

This is the third run. The limit of a request is an estimated 20 ms: 11 hops, a sync, an execution, a share and two pairings.

| | 90 tx/s, 5 s | 40,000 tx/s, 15 s | The same with nodes killed | 200,000 tx/s, 12 s |
|---|---|---|---|---|
| Time taken; the limit | 4.99 s; 0.02 after the last arrival | 15.19 s; 15.02 | 15.99 s; 15.02 | 12.47 s; 12.02 |
| Half, 90% and all of the clusters finished | 4.63, 4.98, 4.99 | 15.14, 15.16, 15.19 | 15.37, 15.74, 15.99 | 12.24, 12.40, 12.47 |
| A local request | 25 / 46 | 77 / 269 | 162 / dropped | 158 / 710 |
| Its batching, ordering and firewall at the median origin | 0, 9, 13 | 8, 18, 52 | 23, 23, 110 | 19, 38, 91 |
| A shared one's | 0, 15, 12 | 1, 49, 45 | 15, 101, 95 | 18, 70, 87 |
| Orderers' cores in %: computing, sending, disk, other tenants, idle | 1, 7, 0, 1, 94 | 17, 28, 1, 2, 47 | 13, 20, 1, 1, 63 | 26, 33, 1, 2, 35 |
| Filters | 1, 6, 0, 0, 95 | 20, 24, 0, 1, 51 | 13, 15, 0, 1, 71 | 27, 28, 0, 1, 39 |
| Executors | 1, 3, 0, 0, 97 | 16, 19, 0, 2, 60 | 11, 12, 0, 1, 74 | 27, 29, 0, 2, 36 |
| An orderer's socket writes per second; with v0.4.0 | 178; 192 | 1,954; 3,298 | 925; 2,592 | 2,025 |
| Why the last were last | The time of the last arrival | Not determined | One company needed an executor with half of its CPU time | Not determined |

Each share is the median node's, over the whole phase. *Computing* is the node's user time, and *sending* all other busy time, with the kernel and the machines' tunnel.
**The machines now mostly wait, and the firewall stage is two thirds of a local request.** In three companies' traces, a certification took 6.4 ms at the median, and the slowest 1% took 19.5.
Messages were 14 ms of that, session keys 2.6, and execution 2. Earlier blocks no longer mattered.

## What stands in the way

- **T1: the delay rises under a constant load.** In the long run, row 1's median deadline went from 25 to 35 ms, and row 0's from 36 to 57, while their certifications had a p99 of 22 and 47.
  The filters then spent only 1.2 of their 5 bit/s. Orderers take that delay for a reason to lengthen the intervals, so shared blocks waited 40 ms for the pacer on half-idle machines.
- **T6: one starved node that a company needs.** The drops of a run were all in one company. In the second run, a shard's only filter of row 0 had 0.44 of a core. In the third, an executor had half of its CPU time,
  and a bare round trip to it took 85 ms at the p99. The other shards then waited up to 0.4 s for an exchange, and certified after up to 1.5 s. In both, the firewall stage settled at 1.7 to 3 s, about twice the slowest certifications.
- **T6 without such a node: too few blocks.** In the first run the clusters went from 404 to 125 blocks a second, with two thirds of their cores idle. Small shared collections waited up to 450 ms for the pacer.
- **T4: a delay that outlasted its cause.** The miss was in one company, whose slow executor had raised the delays while nodes were killed. For the next 10 s, three of its shards kept private deadlines of 136 to 290 ms,
  although row 1 certified within 27 ms at the p99 and no budget was spent. Their firewall stage took 222 ms at the median, against 53 on the fourth shard. Batching and ordering took 44.
- **T2** was met in the first run. We have not found what made the other two slower.

## Bounds on two further changes

Both ran in the model at 515b5fd7, with two seeds each, before the changes above. Without them, the private median was 105 and 111 ms.

| Change | Private ordering, against 36 and 29 ms | Private median |
|---|---|---|
| A private block commits after one round. The bound sends the finalize vote with the notarize vote, which is unsafe | 27 and 23 | 99 and 112 |
| The cost model's private interval is at most 12 ms | 37 and 29, with 4 ms less batching | 101 and 111 |

The firewall's delay absorbed most of each gain, so neither was built.

## Changes since the trial

A long delay now counts by a quarter in the requested interval, and a filter [lowers its delay sooner](release-delay.md) while most of its budget is unspent. Neither has run on separate machines.
A request that follows the modelled utilization helped T2 in the model, but would show partners a cluster's volume without any overload, so it [stays an experiment](slow-survivors.md).

## One shard on one machine

`one-shard` ran with steps of 8 s on a 32-core virtual machine, alternating with v0.4.0 four times. Every history passed the check.

| Run | Seconds that the cores waited for the host | v0.4.0 at 160,000 tx/s | 982146d5 |
|---|---|---|---|
| 1 | 133; 33 | 1,637 / 3,488 | 195 / 437 |
| 2 | 142; 18 | Dropped load | 181 / 402 |
| 3 | 8; 120 | 133 / 187 | Dropped load |
| 4 | 0.4; 0.3 | 127 / 181 | 152 / 225 |

The host decides L3 in both versions. In the one quiet pair, the median is 16 to 21% higher than v0.4.0's from 40,000 tx/s on, with 6% less CPU time. The cause has not been determined.
