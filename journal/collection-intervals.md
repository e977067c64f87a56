# An interval for each collection whose releases are late

**Problem.** [One request](slow-survivors.md) paced all of a company's collections while none of them had punctual releases. That had three faults:

- A partner that delayed its own collection [learned whether others were active](bugs/leaks/requested-interval-reveals-rivals-volume.md#fixed-a-partner-could-cause-the-delay).
- On [352 machines](second-trial.md), a deadline of 140 to 170 ms made shared blocks wait 40 ms without a fault. A collection of 17 tx/s saves few blocks at such an interval.
- After a fault, one slow cluster's request reached 500 ms, and its partners ran on a third of their cores.

**Decision.** Late releases pace [only their own collection](../docs/internals/flow-control.md#late-releases), through the message that the slowdown already sends to its voters.
The interval starts only if two transactions arrive in it. At 17 tx/s that takes a latency of about 205 ms, and at five times that rate 111 ms. The request for all collections remains for late timers.

## What the samples of the second trial showed

| Failure | Evidence |
|---|---|
| A starved filter or executor | The cluster was already down to 90 blocks/s. In the third run the executor lagged by 191 ms at the median and 1.4 s at the p99 *before* the kill, and its sections then took 13 ms instead of 1 |
| A starved orderer of a following cluster | In all three runs, the same shard of the maker had a p99 of 786 to 1,150 ms. Its batches waited up to 990 ms for that orderer's availability vote, whose syncs took 90 to 206 ms at the p99 |
| T2's slowest 1% | They waited in the generator before their first send: that delay had a p99 of 24, 556 and 361 ms. Only the maker's shards were affected, all four alike. Its nodes' median CPU time and disk writes differed by under 10% between the runs, and no commit gap exceeded 353 ms. The generators' machines were not sampled |

## Measurements

`experiments/fullsize` ran `pinegate` at 40,000 tx/s, and killed a node of each tier in every cluster. `-slow-stall` and `-slow-cost` make a slow node's stalls longer and its events more expensive.
With factors of 5 and 1.4, an executor's stages were close to the real starved one's. Each cell is one run, and a pair is the median / p99 in ms.

| An executor with half of its time, and events that cost | Rule | Blocks/s | Firewall |
|---|---|---|---|
| 1.9 times as much | Late releases only, up to 188 ms, before other changes to the executor | 174 | 2,508 / 4,098 |
| | Up to 375 ms | 162 | 1,741 / 2,416 |
| | **Also the age of the unanswered block** | 132 | 1,357 / 1,658 |
| 2.5 times as much | Late releases only, up to 188 ms | 243 | 2,635 / 4,832 |
| | Up to 375 ms | 220 | 2,755 / 4,781 |
| | **Also the age of the unanswered block** | 127 | 2,490 / 4,619 |

These rules raised the interval at once. The product uses the controller of the timers instead, which ignores a single stall, since a filter misses a deadline every few seconds without any fault.
That raised the first case's firewall latency from 1,427 / 1,686 to 1,664 / 1,901. Without a kill, it lowered the private p99 from 171 to 167.

Both executors were saturated before the kill, and neither case meets T6. With a starved sole filter, the private p99 was 502 and 636 ms in two configurations.

Two of the maker's following orderers were stalled for 52% of the time, with two seeds:

| Change | Before | After |
|---|---|---|
| The interval is held for a second, as the controller now does: requests per second of a slow orderer | 211 to 334 | 58 to 94 |
| That, and a long delay counts by an eighth instead of a quarter: p99 of the pacing at the healthy orderer | 303; 493 | 188; 200 |

The product keeps the quarter from 32 active collections, where the cause is an overload instead of stalls.
The private p99 of that case stayed between 690 and 1,080 ms in every variant.

On real processes, `experiments/leaderkill` ran two companies with two shards at 2,000 tx/s on five cores, once each, and both histories passed the check.

| One node of each cluster | Worst p99 of 5 s with the kills; after the return | Longest gap |
|---|---|---|
| An orderer is stopped for 60% of the time | 327; 281 | 232 |
| An executor, for 70% | 360; 374 | 153 |

On five cores of a busy machine, with checked histories, one shard completed 19,970 and 19,867 of 20,000 tx/s while its executors were stopped for a third of the time.
When a lagging executor's peer was killed, the gap was 630, 787 and **1,201** ms.

## A shorter private period

On 352 machines, the maker's private period at 40,000 tx/s is 24 to 32 ms, although its orderers have idle time. That is most of what remains of T1's local tail.
The cost model could charge less for a block. In the model with few stalls, a cell lists three seeds:

| A block's fixed cost | Private median | Private p99 | Shared cross-shard p99 | Cores of an orderer | Private p99 behind a starved executor, one seed |
|---|---|---|---|---|---|
| The product | 64, 65, 68 | 121, 104, 127 | 89, 114, 131 | 0.89 | 616 |
| 0.85 times | 58, 60, 63 | 110, 98, 132 | 97, 114, 138 | 0.95 | 635 |
| 0.7 times, which is `experiments/flowcontrol/shorter-private-period.patch` | 54, 59, 59 | 102, 96, 106 | 97, 113, 131 | 1.00 | 571 |

It is not in the product, because it would also shorten the periods at 200,000 tx/s, where the orderers are the limit. The model already collapses at that rate, so only separate machines can show that effect.

## What failed

- **Releases alone are a late signal.** A small collection has under two releases per second and cluster, and a backlog delays them too. The first version was therefore slower than the request that it replaced.
- **A private period of up to 192 ms** changed nothing in three seeds with a starved executor, and raised the p99 behind a starved filter from 636 to 716 ms.
- **Four late timers in a row instead of two** kept stalls from raising the interval, but came too late for a burst in 91 idle collections, which collapsed the hub.
- **An availability vote that waits at most 16 ms** for further batches gained nothing in four seeds.
- **Longer intervals for rare collections** cost more than they saved. With 202 collections on five saturated cores, almost every block changed a request, and an orderer received 6,796 of them beside 24,431 votes.
  With the limit of 375 ms, and no message under a longer request for all collections, it received 1,344.
- **The request had a side effect on reads.** It gave a read a second before its origin looked for a stall. Without that, a read behind a lagging executor was rejected and retried. Late releases in the dependency now grant that second.

## What remains

- **A backlog from before the fault.** Executors report nothing outward, so no orderer sees that one of three lags. Once it is needed, its backlog is a gap, and drains only as fast as pacing frees its time.
- **A slow successor.** If the killed leader's successor is a saturated orderer that every quorum needs, replacing it takes a second change of leader through that orderer.
  With a sixth of a usual machine's speed, the gap was 0.9 to 1.1 s in three of four seeds.
- Hundreds of collections with under 5 tx/s each get no interval if they overload only the executors or filters, and not the orderers.
- Collections in format 4 get no such interval, because a voter of v0.4.0 would replace the leader that obeys it.
