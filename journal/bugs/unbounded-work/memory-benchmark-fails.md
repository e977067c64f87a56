# `BenchmarkMemory` fails without a fault

**Found by** a model-written [review of the changed tests](../../test-changes.md).

**Symptom.** An executor's live heap exceeded the growth limit of 1.1 after 8 minutes, and again after 16, when it was 75 MiB and still rising.

**Cause.** The benchmark ends while bounded caches fill. `minimizeCaches` shrinks the store's caches to 16 MiB, but the cache of 16,384
sessions has a fixed size of about 40 MiB. No leak was found.

**Measurement.** Two companies on one shard ran with the benchmark's cache sizes for 19 minutes, without a fault. The load was the mix of
`workloads/smoke.json`, reduced to their three collections, at 2,000 transactions a second: 2.4 million in all. One node of each role was
sampled every 21 s, after a garbage collection.

| Minute | 0 | 2 | 4 | 6 | 8 | 10 | 13 | 16 | 19 |
|---|---|---|---|---|---|---|---|---|---|
| Executor's live heap, MiB | 11.0 | 36.1 | 56.2 | 75.5 | 77.2 | 79.4 | 79.4 | 80.1 | 79.6 |

The rise of 10 MiB a minute ended at minute 6. The profiles of the next 4 minutes attribute 40 MiB to sessions, 9 to the store and 8 to the
ballast. From minute 10 the heap stayed between 78.3 and 81.6 MiB, while the data directory doubled to 400 MiB. The orderer (about 25 MiB)
and the filter (about 15 MiB) showed no trend. The sampled profiles are too coarse to attribute a few MiB: their totals were 73 and 90 MiB
where the exact figures were 77 and 80. By the code, each open table keeps its root index and cache slots, which grow with the stored data.

**Not covered.** Cross-shard transactions, contracts, faults, and a leak below about 2 bytes a transaction. The benchmark's own topology
was not run to its plateau.

**Fix.** The test was wrong. It now fills the cache of sessions with large reads before the load starts, and excludes those 40 MiB from
an executor's ratios. The limits are the same. The table is for one company on two shards, with the mix of `workloads/smoke.json`
without copies, at 500 transactions a second, on 32 cores with a load average of 130 to 470. Each row is one run. The ratios without
the cache were computed from the logged series.

| Run | Executor's heap in minutes 1 and 8, MiB | Its ratio | Orderer's peak ratio |
|---|---|---|---|
| Before, without a fault | 12.0, 34.4 | 1.21 | 1.03 |
| Without a fault | 69.9, 72.5 | 1.01 | 1.24 |
| Killed nodes | 69.8, 72.8 | 1.00 | 1.05 |
| Paused nodes | 69.9, 73.4 | 1.01 | 1.06 |

The second run failed: an orderer's resident peak rose from 93 to 113 MiB in the last minute, with level floors.

**Second fix.** The first one loosened the test. The collector doubles the cache's 40 MiB, so the resident ratios now exclude 80. The pause
after the large reads now precedes the load, so the measurement covers the same minutes of load as in v0.1.0.

The default workload then ran once, on 32 cores with a load average of 320 to 710. Executors and filters passed every limit.

| Case | Orderer's heap ratio | Its peak ratio | Its resident peak in each minute, MiB |
|---|---|---|---|
| Without a fault | 0.80 | **1.12** | 109, 129, 130, 131, 132, 130, 148, 133 |
| Killed nodes | 0.91 | 1.00 | 105, 127, 134, 135, 129, 131, 127, 132 |
| Paused nodes | **1.13** | **1.22** | 97, 102, 108, 116, 119, 118, 145, 137 |

**The orderer's peaks.** In a profiled run, all four orderers of a cluster rose together from about 110 to over 150 MiB, and fell back within a
minute. The growth was in the live heap: parsed batches went from 14 to 27 MiB per orderer. In another run, half of each cluster cached 16
recent blocks instead of 256. Those peaked at 105 MiB and the others at 135, and batches took under 2 MiB of their heap instead of 17.
That cache therefore holds the batches. It counts blocks, so at a constant rate of transactions it grows whenever a busy machine makes fewer
and larger ones, up to 8 MiB of encoded batches per collection. No unbounded queue was found.

The failing runs in the tables above were not profiled.

**A profiled failure.** The unchanged benchmark ran once at d7b0b2d, on 32 cores. Two to eight orderers gave a heap profile every 15 s.

| Case | Load average | Orderer's heap ratio | Its peak ratio | Executor's resident ratio | Orderer's resident peak in each minute, MiB |
|---|---|---|---|---|---|
| Without a fault | 92 to 256 | 1.04 | 1.05 | 0.96 | 101, 102, 105, 112, 116, 117, 121, 123 |
| Killed nodes | 90 to 182 | **1.16** | **1.29** | **1.12** | 95, 103, 105, 106, 109, 112, 118, 144 |
| Paused nodes | 37 to 260 | 1.05 | 1.08 | 1.06 | 94, 101, 116, 126, 119, 117, 122, 129 |

Every other figure passed. The profiles show two causes in an orderer, and both are bounded.

1. The cache of recent blocks. With killed nodes, the heap floor stayed between 20.7 and 21.0 MiB from minute 2 to minute 7, and was 24.2 in
   minute 8. In that minute the load average rose from 104 to 150, and at the same rate a block went from about 4.4 to 7.8 transactions.
   Parsed batches went from 4.3 to 7.3 MiB, as the mean of six orderers. `TestKnownBugBlockCacheGrowsWithBlockSize` shows it.
2. Compactions. Headers, attestations and digests are versions of one key each. Pebble puts all but the newest version in value blocks, and
   buffers those until their table is complete. Without a fault, the largest sampled buffer was 3 MiB in the first two minutes and 12 MiB
   in the last, and the resident peak rose in every minute. By the code, the tables' target size of 16 MiB ends that growth, and an idle
   machine has it too. This is [fixed](../../orderer-disk.md#value-blocks), by the second of the rejected fixes below.

**Rejected fixes.** Each of these ends the failure of its test. Neither was run in the benchmark.

- A `maxCachedBytes` of 64 KiB. Any limit that this load reaches is below `ledger.MaxBlockBytes`, so the event loop would read a large block
  back from disk to deliver it.
- Pebble's experimental `DisableValueSeparationBySuffix`. It changes the layout of every new table, and its effects on reads and on the
  repair of damage were not measured.

**Open.** The first cause remains. The executors were not profiled then: with killed nodes, their resident floor rose from 168 to 179 MiB and their heap
floor from 75.5 to 77.2. Without a fault, that resident floor varied between 150 and 179 MiB after the first minute. The benchmark had not run
on an idle machine, which it requires, when this was written. Its case with killed nodes [has since passed on one](../../release-runs.md#memory-on-an-idle-machine).

## The executor's resident memory

The case with killed nodes failed again with an executor's resident ratio of 1.12. It ran with two companies on one shard, at 500 transactions a second, on four cores that other tests shared.
Each executor gave its memory statistics every 5 s, and a heap profile every minute.

**Cause.** The benchmark counted the Go runtime's free pages. The live heap was level, and the profiles of minutes 6 and 9 differed by 1 MiB at most in total.
Resident memory was 52 MiB of mapped files, the heap's pages in use, its free pages, and about 1 MiB more. The runtime keeps free pages up to about its heap goal, which is twice the live heap and stayed between 140 and 150 MiB.
The benchmark's forced collections hold the heap below that goal, so the resident size follows the garbage between two of them, and drops only when the runtime happens to release pages.
In one executor, it dropped by about 17 MiB in each of the two earlier minutes, and not in the last. It is not the table cache.

**Fix.** The test was wrong. A resident floor now omits the free pages, at each forced collection. It still counts the live heap, its fragmentation, and all memory outside the heap. The limits and the peaks are unchanged.

| Run | Executor's resident floor in each minute, MiB | Ratio | Heap floor in minutes 2 and 8, MiB |
|---|---|---|---|
| With the free pages | 154, 167, 178, 180, 181, 174, 175, 193 | **1.12** | 73.0, 73.5 |
| Without them | 129, 144, 147, 149, 149, 151, 150, 151 | 1.01 | 71.8, 75.1 |

Each row is one run. The second passed every limit, also at load averages near 150. The orderers' two causes can still fail it.
