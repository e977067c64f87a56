# Eight shards, three sites and 45 companies on separate machines

## Questions

1. Do eight shards complete five times the rate of one (T8), and what saturates first? One machine cannot run 88 busy nodes.
2. Since [the second trial](second-trial.md), the pacer, the filters' delay and the cost of a block have changed, all tuned in [a model](full-size-model.md). Do T6, T2 and T1 now hold on 352 machines?
3. Is the consortium no slower than v0.4.0 in three sites (T5), and do 45 companies meet T14?

## Method

Every node had its own virtual machine, and non-adjacent tiers were cut. The scripts are in `experiments/trial`.

- **One company** ran at c7f25b43 with 8 million records on machines of two cores: 88 with six generators, and 11 with two, at the same time.
- **`pinegate`** ran at 65108755 with 4% of its records on 352 machines, as in the second trial, but with eleven generators. A bare round trip took 1.5 ms at the median.
  The runs were `targets`, v0.4.0's `peak`, `targets` again, and then each version's `peak` with 60 ms between three sites. All five histories passed `cordon bench check`, and none has a dropped arrival.
- **45 companies** ran once at 65108755, with all records, on 495 machines in three sites that were 30, 45 and 70 ms apart. Three hubs had 4 cores for an orderer or executor, nine had 2, and 33 members had 1.
  **That history is unchecked:** we released the machines before the check had ended. The generators verified every receipt.

**These machines were quieter than those of the second trial.** In a phase, 0 to 4 of the 352 nodes lost over 30% of their CPU time to other tenants, against 7 to 26.
While nodes were killed, at most one survivor was that slow. So the trial does not show that the second trial's drops have ended; only the model and one machine do.

## Results

A pair is the median / p99 in ms, and a cell lists the runs in order.

| Phase | v0.4.0 | 65108755 | Step |
|---|---|---|---|
| 90 tx/s, local | 32 / 50 | 25 / 50; 24 / 50 | |
| T1, local | 84 / 171 | 59 / 118; 58 / 122 | **Missed:** 0.70 of the median, but 0.70 of the p99 |
| T1, cross-cluster | 79 / 171 | 59 / 108; 60 / 106 | **Missed:** 0.75 of the median, and 0.63 of the p99 |
| T6: dropped; longest gap | | None; 340 and 399 | Met in two runs |
| T6: highest p99 of a 5 s window | | 318; 384 | Met in two runs |
| T4: p99 of local, of cross-cluster and of staleness | | 98, 151, 0; 136, 150, 1 | Met in two runs |
| T15 | | 91 / 155; 89 / 150 | Met in two runs |
| T2: p99 of local, and of cross-cluster | | 552, 578; 470, 504 | **Missed** |
| T5: local, and cross-company | 66 / 140, and 204 / 305 | 55 / 126, and 184 / 255 | Met in one run |
| T14 at 12,000 tx/s: local, and shared | | 33 / 81, and 108 / 263 | Met in one unchecked run |
| T14 at 48,000 tx/s | | 48 / 195, and 148 / 389 | Met in one unchecked run |
| T8: highest rate of eight shards, and of one | | 272,000 and 76,000; 286,000 and 70,000 (c7f25b43) | **Missed:** 3.6 and 4.1 times |

The phases lasted 7 to 15 s. T1 began 25 s after the start, so the filters still had their reserve. Only the first run of T8 was checked.

## Where the time goes

This is the second run of `targets`. The limit of a request is an estimated 20 ms: 11 hops, a sync, an execution, a share and two pairings.

| | 90 tx/s, 5 s | 40,000 tx/s, 15 s | The same with nodes killed | 200,000 tx/s, 12 s |
|---|---|---|---|---|
| Time taken; the limit | 5.01 s; 0.02 after the last arrival | 15.14 s; 15.02 | 15.35 s; 15.02 | 12.37 s; 12.02 |
| Half, 90% and all of the clusters finished | 4.76, 4.99, 5.01 | 15.07, 15.12, 15.14 | 15.14, 15.27, 15.35 | 12.18, 12.30, 12.37 |
| A local request | 24 / 50 | 58 / 122 | 101 / 322 | 147 / 470 |
| Its batching, ordering and firewall at the median origin | 0, 8, 12 | 10, 14, 28 | 10, 19, 63 | 19, 42, 74 |
| A shared one's | 0, 12, 12 | 0, 31, 27 | 0, 42, 55 | 18, 82, 63 |
| Orderers' cores in %: computing, sending, disk, other tenants, idle | 1, 6, 0, 0, 95 | 18, 30, 1, 0, 48 | 20, 27, 1, 0, 50 | 29, 35, 1, 1, 32 |
| Filters | 1, 5, 0, 0, 95 | 17, 22, 0, 0, 53 | 23, 17, 0, 0, 57 | 26, 29, 0, 0, 38 |
| Executors | 1, 3, 0, 0, 97 | 15, 18, 0, 0, 65 | 15, 15, 0, 0, 69 | 27, 28, 0, 0, 41 |
| Bit/s that rows 0 and 1 spent, of 5 each | 16, 12 | 3, 4 | 13, 17 | 14, 12 |
| Why the last were last | The time of the last arrival | More work: the maker's four shards had the highest p99 | Mostly one supplier; the cause was not determined | More work: the maker again |

Each share is the median node's, over the whole phase. *Computing* is the node's user time, and *sending* all other busy time, with the kernel and the machines' tunnel.
**The firewall stage fell from 52 to 28 ms, and is now half of a local request.** The median is three times the limit.

## What stands in the way

- **T1: the maker's block period.** The maker has 28% of the load. In the first run, the slowest tenth of the origins took 14 / 33 ms for batching and 32 / 75 for ordering, against 10 / 24 and 15 / 41 at the median one.
  `experiments/flowcontrol/shorter-private-period.patch` takes 8 to 21 ms off the maker's p99 in the model, for 12% more CPU time at the orderers. It has not run on separate machines.
- **T2: the maker's orderers.** In the first run its clients had a median of 330 ms, and the others' 112 to 150. The four orderers that we examined had 0.3 to 0.5 of two cores idle, and took 54 to 138 ms for ordering.
  The generators were not the limit: they sent within 20 ms at the p99.
- **The reserve hides part of the cost of a fault.** With nodes killed and at 200,000 tx/s, the filters spent two to three times their budget. In the second run, the p99 rose from 187 to 363 within the 15 s of the fault. A longer one would be slower.
- **T8: the executors' lockstep.** [Limits per shard](limits-per-shard.md) has the samples.
- **One shard collapsed beyond its maximum** at c7f25b43: of 100,000 tx/s it completed 63,000 and 36,000, with gaps of 2.7 and 1.6 s. The voters probably slowed down honest origins after their window had shrunk. That is fixed, but was shown only in a model.

## Many collections on one machine

After the trial, `many-collections` ran with a tenth of its records and 0.4 of its duration on a 32-core virtual machine, alternating with v0.4.0. All six histories passed the check.

| | v0.4.0 | 59219d0d |
|---|---|---|
| `before`: p99 of local, and of cross-cluster | 214, 227; 226, 242; 213, 221 | 116, 134; 132, 143; 117, 125 |
| `spread` | 2,385, 2,649; 867, 1,403; 782, 1,367 | 681, 1,666; 975, 1,557; 1,245, 4,169 |
| Seconds for the whole run, with its start, readback and check | 52, 45, 46 | 88, 85, 97 |
| Seconds that the cores waited for the host | 89, 30, 32 | 107, 93, 301 |

L2 is missed in both versions. **The whole run takes 40 s longer than with v0.4.0, and twice the CPU time.** The phases use equally many cores, so we suspect the readback, which was also slower on five cores.
