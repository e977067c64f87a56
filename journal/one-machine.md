# 352 nodes on one machine

**Target:** `pinegate` with 20 million records, all nodes and the load on 32 cores, 40,000 tx/s at p99 <= 500 ms.
**It is missed.** [The second round](#the-second-round) has the latest work; the sections before it describe `dee08e4`. At 10,000 tx/s the p99 is 590 to 800 ms. No full-duration run met the bound, and none was made between
idle and 8,000 tx/s. Short runs met it at 8,000 tx/s, with fixed intervals.

The method is that of [first-version.md](first-version.md), on a 32-core AMD EPYC virtual machine that ran nothing else.
Its host had other tenants. Latencies are p50 / p99 in ms.

## Result

Commit `dee08e4` against `e310716`, alternately, with full durations and default settings.

| Version | Offered | Completed tx/s | Local | Cross-cluster | Check |
|---|---|---|---|---|---|
| First | 8,000 | 5,242 | 8,675 / inf | 5,420 / inf | Failed: 123,309 dropped |
| | | 5,935 | 4,993 / inf | 2,987 / inf | Failed: 118,859 dropped |
| | | 7,282 | 2,519 / inf | 1,841 / inf | Failed: 12,080 dropped |
| New | 8,000 | 7,954 | 242 / 1,131 | 292 / 1,107 | Passed |
| | | 7,971 | 219 / 1,787 | 258 / 1,605 | Passed |
| | | 7,956 | 240 / 967 | 281 / 920 | Passed |
| New | 10,000 | 9,955 | 278 / 777 | 319 / 796 | Passed |
| | | 9,942 | 218 / 554 | 262 / 604 | Passed |
| | | 9,952 | 204 / 590 | 251 / 578 | Passed |

At 10,000 tx/s, CPU microseconds per transaction were 978-982 for executors, 848-862 for orderers, 754-769 for filters and
202-214 for the generator: 28 cores, and 27 GiB resident.

The virtual CPUs waited for the host for 359, 369 and 38 s in the first version's runs, and for 213, 136 and 75 s in the new
version's pairs of runs. The first version had completed 7,735 tx/s on a quieter host. The worse tail at 8,000 is
unexplained: those runs came first in each pair, and the pacer may also leave its maximum interval at that rate.

At 20 tx/s the medians were 15.5 ms (local) and 21.7 ms (cross-cluster), with p99s of 131 and 85 ms, in one run of 211
transactions. Before the last two changes below, on a quiet host, they were 13 / 37 and 17 / 25.

## Each change by itself

Single runs with a 15 s peak at 8,000 tx/s. The baseline has every experimental change: intervals fixed at 125 and 250 ms,
aligned proposals, at least 8 ms between event loop iterations, one processor, 8 MiB of ballast, `SCHED_BATCH`, 1 ms of timer
slack, acknowledgements and gossip every second, and a doubled overdue timeout. Each row varies one of them.

| Variation | Node cores | Local | Cross-cluster | Decision |
|---|---|---|---|---|
| Baseline, two runs | 22.8, 22.7 | 235 / 442, 227 / 412 | 270 / 500, 266 / 494 | |
| No change at all | 28.9 | 2,545 / 8,933 | 2,176 / 7,991 | |
| No timer slack | 24.7 | 309 / 801 | 355 / 837 | Slack kept: it saves 110,000 context switches per second |
| No `SCHED_BATCH` | 23.8 | 254 / 644 | 304 / 656 | Kept: it saves 50,000 |
| Interval equal to the firewall latency L | 26.7 | 319 / 953 | 345 / 871 | Replaced on shared machines |
| Interval 3L | 22.7 | 218 / 384 | 249 / 461 | Kept as 4 times the latency above 12 ms, so that an idle consortium is unaffected |
| Proposals not aligned | 23.1 | 242 / 580 | 269 / 601 | Alignment kept |
| Two processors | 23.5 | 244 / 446 | 281 / 552 | One kept, from 8 nodes per core |
| Ballast of 30 MiB | 22.8 | 227 / 443 | 267 / 542 | 8 MiB kept: 5.5 GiB less |
| No minimum between iterations | 21.8 | 154 / 331 | 198 / 404 | Minimum rejected |
| 16 ms between iterations | 21.7 | 279 / 442 | 315 / 559 | Rejected |
| Acknowledgements at 200 ms, gossip at 250 ms | 22.8 | 231 / 428 | 266 / 495 | Longer periods rejected |
| Original overdue timeout | 22.5 | 228 / 427 | 264 / 510 | Doubling rejected |
| Filter tick of 16 ms | 22.5 | 230 / 396 | 262 / 469 | Rejected |
| Batch interval doubled | 22.5 | 246 / 411 | 278 / 521 | Rejected |

The launcher sets the slack and the policy once there is a node per core, except in network namespaces. The pacer's changes
apply only if `nodes_on_machine` exceeds 1, so a node with its own machine behaves as before. Their effect on small local
consortia under load was not measured.

## Wrong guesses

These observations were **taken on a shared, busy machine** at 10,000 tx/s, with intervals of 100 and 250 ms. The p99 was
6.7 s with defaults, 6.6 s with aligned proposals, 3.5 s with 8 ms iterations as well, and 0.6 s with one processor, 8 MiB of
ballast and `SCHED_BATCH` as well. There were 350,000 to 500,000 context switches per second, page faults took 9%, and
acknowledgements and gossip were over a third of an orderer's messages. In cores: pairings 2.7, attestation checks 2.0,
scheduler and monitor thread 2.0, generator 1.8, socket writes 1.7, client signatures 1.4, socket reads 1.1, share signing
1.0, vote checks 0.9, fsync 0.8.

- **A minimum time between iterations** helped there. With slack and `SCHED_BATCH` it nearly doubles the context switches.
- **Fewer acknowledgements** save nothing measurable, probably because they already share writes.
- **Process groups instead of sessions** were meant to give the generator more than one scheduler autogroup in 353. Its send
  delay fell, but all 9 such runs at 10,000 tx/s had a local p99 above 5 s, against 605 ms with sessions. The cause is unknown.
- **Raising the nice value of the nodes' autogroups** to 5, 10 or 19 changed nothing beyond noise at 12,000 tx/s.
- The executor's second copy of a delivery was left: all its parsing takes 0.05 cores.

## Profile

Cores in the baseline above, at 8,000 tx/s. The final commit was not profiled.

| Role | Total | Largest parts |
|---|---|---|
| Filters | 6.8 | Threshold signatures 3.46, sockets 0.84, attestations 0.81, scheduler and monitor 0.66 |
| Orderers | 7.1 | Sockets 1.36, votes 1.14, scheduler and monitor 1.04, fsync 0.77, logic 0.75, attestations 0.73 |
| Executors | 8.2 | Share signing 1.51, client signatures 1.22, logic 0.83, key agreement 0.83, sockets 0.79, attestations 0.67 |
| Generator | 2.0 | Threshold signatures 0.98 |

## What would close the gap

From 8,000 to 14,000 tx/s the nodes' CPU rose from 22.8 to 26.0 cores. So about 18 cores are fixed, and a transaction costs
about 550 microseconds: 40,000 tx/s would need about 40 cores at saturation. The 52 shared collections put 612 blocks through
the clusters' firewalls every 250 ms, and the bound leaves no room for a longer interval. These steps are estimates:

1. One threshold signature per cluster and interval, over all collections' bundles, would save most of 6 cores. Its
   receipts must not reveal the other collections.
2. One attestation for all blocks that a seat commits together would save most of 2.2 cores, and batched vote checks 0.5.
3. Several transactions per client signature would remove the largest cost per transaction.
4. The generator competes as one process in 353. Its send delay has a p99 of 200 to 300 ms at 10,000 tx/s.

## The second round

[agreement.md](agreement.md) took the filters from 6.9 to about 4.3 cores and made share signing 40% cheaper.
[v0.1.0-runs.md](v0.1.0-runs.md#one-machine) has the final runs. The best short run went from a p99 of about 590 ms
at 10,000 tx/s to 439 (local) and 514 (cross-cluster) at 10,800. That is a small gain, and not from alternating runs.

Most experiments were spoiled by the host: of 32 single runs with a 15 s peak, 21 had over 20 s of steal, and up to 1,180. These are
the comparisons with under 11 s on both sides. Latencies are local / cross-cluster p99 in ms.

| Variation | Offered tx/s | Without | With | Decision |
|---|---|---|---|---|
| Nice 5 for the nodes' sessions, intervals of 170 and 340 ms | 14,000 | 657 / 768 | 511 / 614 | Kept. The generator's send delay fell from 315 to 142 |
| The same, intervals of 300 and 340 ms | 14,000 | 531 / 635 | 527 / 602 | |
| Nice 19 | 14,000 | 2,509 / 2,473 | Collapse to 9,065 tx/s, with 11% idle | Rejected. The send delay is 11 ms, so the earlier guess that nice has no effect was wrong |
| Nice 5 and three phases for aligned proposals | 12,000 | 1,437 / 1,525 | 991 / 1,007 | Phases not kept: their own effect is unknown |

- With a shared interval of 340 ms the machine is 25% idle at 14,000 tx/s, but the cross-cluster p99 cannot meet 500 ms. A longer
  private interval saved nothing.
- The pacer for separate machines has no weight for queueing. With it, 12,000 tx/s took 27.4 cores on a quiet host, so the weight
  of 4 came back for shared machines. Its own gain was not isolated.

### Profile

Cores on a shared, busy machine at 22,000 offered tx/s, before agreement on blocks and the executor's later changes.

| Role | Total | Largest parts |
|---|---|---|
| Orderers | 10.2 | Sockets 2.0, vote checks 1.5, store 1.7, followers' attestation checks 0.9, allocation 0.9, scheduler and monitor 0.8 |
| Filters | 5.5 | Sockets 1.3, attestation checks 1.1, allocation 0.6, scheduler 0.4, pairings at least 0.4 |
| Executors | 12.9 | At 10,000 tx/s: Ed25519 1.8, opening submissions 1.4, share signing 1.3 |

No single part is large any more. The cost is that 2,400 blocks per second each visit 11 processes with cold caches. What would
close the gap, by estimate: one attestation and one threshold signature per cluster and interval for all collections (4 cores);
not sending a shared block through clusters that it does not touch until the next one that does; and several transactions per
client signature. The generator needs about 5 cores at 40,000 tx/s and got under 3.

## After the second data path

The rebuilt nodes have no logic for a shared machine, and `pinegate` at 6,000 tx/s on 32 cores went from a local p99 of 313-544 ms to
3-7 s. The pacer's cost model assumes free cores, and the filters' deadlines hid the first 48 ms of queueing from its latency signal.

These runs used `pinegate` with one shard, as 88 processes at 1,000 tx/s for 12 s. Each variant ran on four of sixteen 8-core VMs. The
histories were not checked.

| Variant | Local p50, ms | Local p99, ms | Decision |
|---|---|---|---|
| v0.1.0, eight runs | 44-85 | 114-209 | |
| The rebuilt nodes | 245-344 | 435-747 | |
| Proposals at common clock times | 274-293 | 487-865 | No gain by itself here. Kept, since the rows below were measured with it |
| And an interval of 3 times the firewall latency above 35 ms | 155-180 | 248-308 | Rejected: separate machines reach that latency without queueing |
| And instead 20 times the timer lateness above 1.5 ms | 187-200 | 335-407 | Kept |
| 25 times the lateness above 1 ms | 159-174 | 260-311 | Rejected: an idle Go timer is up to 1 ms late |
| 40 times the lateness above 1.5 ms | 185-279 | 329-504 | Rejected |
| The kept variant with relays for two members | 132-218 | 248-402 | No clear gain |
| The same, and small batches not streamed | 148-185 | 238-334 | Not taken: its cost on separate machines is unmeasured |

On 44 separate VMs, one run each, the kept variant gave a p50 / p99 of 79 / 107 against 78 / 105 ms at 20,000 tx/s, and 282 / 478 against
256 / 424 at 110,000. The block rates differed by at most 6%.

A busy shared machine remains two to three times slower than under v0.1.0. Its filters use 1.9 instead of 1.0 cores, since every one now verifies
every signature, and the deadlines sit at their limit: the firewall took 66 instead of 17 ms.
