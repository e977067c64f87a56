# Where the main job's time goes

**Size.** This is not the full size: no cluster of machines was available. All 352 nodes of `workloads/pinegate.json` ran as processes on 26 cores of one
virtual machine (Xeon, 2.8 GHz, 125 GiB), and the load generator on 6 more. The disk held 200 million of the 2 billion records. A node thus had 0.07 cores
instead of 2, and no network delay. Other processes took 0.9 to 2.4 of the 26 cores.

```sh
experiments/timeline/record.py workloads/pinegate.json full --record-scale 0.1 --no-check
experiments/timeline/record.py workloads/pinegate.json tenth --record-scale 0.1 --rate-scale 0.1 --duration-scale 0.5
experiments/timeline/summarize.py full
```

## The table

The program is 98c05a55. A pair is two runs. A cluster has *finished* a phase with the last receipt for that phase's arrivals, counted from the phase's start.

| | The full rate: 40,000 tx/s for 60 s | A tenth: 4,000 tx/s for 30 s | Its warm-up: 1,000 tx/s for 5 s |
|---|---|---|---|
| Time taken | **Did not finish.** 2,097 tx/s completed; 93% dropped; 15,112 admitted transactions had no receipt 120 s after the load | 34.4 s, 30.9 s | 5.45 s, 5.37 s |
| The limit | 60.5 s, on 17 of the 26 cores | 30.5 s, on 12 | 5.5 s, on 12 |
| Half of the 32 clusters finished | Never | 31.1 s, 30.7 s | 5.11 s, 5.14 s |
| 90% finished | Never | 31.2 s, 30.8 s | 5.22 s, 5.27 s |
| The last finished | Never | 34.4 s, 30.9 s | 5.45 s, 5.37 s |
| The long tail | | 3.2 s, 0.1 s | 0.2 s, 0.1 s |
| A local request: median / slowest 1% | 26 s / 167 s, of those admitted | 902 / 3,735 ms, 557 / 2,140 ms | 134 / 267 ms, 123 / 254 ms |
| A cross-cluster request | 34 s / no receipt | 1,066 / 2,593 ms, 673 / 1,421 ms | 163 / 397 ms, 150 / 439 ms |
| Orderers: on a core, waiting for one, on disk, waiting for messages or timers, in % | 14, 86, 0.1, 0.2 | 9, 88, 0.5, 3 | 8, 59, 1.2, 32 |
| Filters, likewise | 2, 27, 0, 72 | 5, 64, 0, 31 | 6, 41, 0, 53 |
| Executors, likewise | 5, 22, 0, 73 | 7, 70, 0.4, 23 | 6, 42, 0, 53 |
| Cores of orderers, filters, executors | 18.0, 2.3, 4.7 | 11.3, 6.2, 6.4 | 10.3, 7.2, 5.6 |
| Of that CPU time: computing, sending and receiving, disk calls, other kernel work, in % | 91, 5, 1, 3 | 77, 15, 2, 6 | Not profiled |
| The largest parts of computing, in % of all | **Rechecking waiting dependency reads 39**, cryptography 20, memory 10 | Cryptography 40, memory 8 | |
| What a block waits for, at the median node: ordering, the filters' deadline, execution | 25,690, 184, 860 ms | 647, 155, 40 ms | |
| Why the last were last | Waiting for orderers, which changed leaders 20 times a second, long after the load. 93% of the unanswered transactions were dependency reads in shared collections | Waiting for a core. The last cluster had 2.8% and 1.5% of the load, against a mean of 3.1%, and no fault was injected. Why one was 3 s late is not known | More work: the last cluster had 6.4% and 6.9% of the load |

The rows from "Orderers" to "What a block waits for" have the first run, up to the 90% or, without one, up to the last receipt. The second run's shares differ by at most 5 points.
Preparing the records took 12 to 14 s, and starting the nodes 2.2 to 2.5 s. Both histories at a tenth passed `cordon bench check`. The full rate's was not checked: its readback ran at 400 tx/s, and was interrupted.

v0.3.0 collapses likewise at the full rate: 2,180 tx/s, 16,381 transactions without a receipt, and 22% of the CPU time in rechecks (one run).

## How the limit was counted

The load is open-loop, so no run ends before its schedule plus one latency, taken as the target's 500 ms. The question is whether the cores suffice. The unit costs are from
a faster processor, on which a signature takes 10 µs instead of about 30, so the limit is optimistic.

- **Transactions.** Each costs a cluster about 82 µs: a batched signature check, hashing and storing at three orderers (15 each), four filters (1 each), and opening, executing and storing at three executors (11 each).
  The mix touches 1.53 clusters per transaction. 40,000 tx/s thus need 5.0 cores.
- **Blocks.** A block costs each of its clusters [at least 4.5 ms](block-cost.md#the-roofline), even if its section is empty. The workload has 644 pairs of a collection and a cluster.
  Four blocks a second in each, which a latency of 500 ms needs, take 11.6 cores. At low rates some collections are idle, so this term is too high there.

The 26 cores would then complete about 115,000 tx/s. They sustain about 4,000, a factor of 29 less.

## How the shares were measured

Once a second, the recorder reads the state and the scheduler's statistics of every thread. A node is *on disk* if no thread is runnable and one is in uninterruptible sleep, and waits for
messages or timers if all sleep. The rest of its time, less its CPU time, is the wait for a core. `perf` samples the stacks for 20 s of the main phase. The stage times are the nodes' own.

## What follows

The machines are busy, so each needs less to do. Neither the disk nor the tail matters here.

1. **Overload ends the service.** Every announcement of progress rechecks the waiting dependency reads, so a backlog takes the CPU time that would clear it. That was a bug, not a matter of speed; see below.
2. **Blocks, not transactions, use the cores.** A quarter of the load takes 96% as much CPU time: the clusters execute 1,100 to 1,800 blocks a second, at 14 to 22 ms each, for 1,000 to 4,000 transactions.
   The budget of blocks assumes that a node has a machine of its own. On separate machines this term is spread over 27 times the cores, so **this table does not show their bottleneck**; [earlier runs](separate-machines-latency.md) do.

## After the fix of the rechecks

On another, otherwise idle machine (32 AMD EPYC cores, divided as above), the full rate ran for 30 s on 20 million records. The two programs alternated, and the readback was skipped.

| In the order of the runs | v0.3.0 | 74a0c07f |
|---|---|---|
| Seconds from the generator's start until every admitted transaction had its receipt; the load lasts 35 | Over 101, 98, 95 | 62, 58, 57 |
| "New leader" lines in all logs | 3,916, 2,984, 3,060 | 1,056, 964, 500 |
| Completed tx/s in the last sample under load | 1,166, 1,496, 2,014 | 2,905, 2,735, 3,697 |

The backlog now drains, but throughput under this overload is still far from the limit.
