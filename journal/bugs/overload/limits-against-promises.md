# Which recorded limits break a promise

A model compared the recorded problems of memory, fairness and overload with the promises of the manual. Those in this table break none, and are speed work.

| Problem | Why no promise is broken | Test |
|---|---|---|
| Throughput falls beyond saturation | Every transaction gets its receipt. No throughput above the maximum is promised | `TestKnownBugSaturatedExecutorsDoNotLengthenTheInterval` |
| Many short calls delay a collection by 1 s | The promise that others keep their share names this limit, and their transactions complete | `TestKnownBugManyShortCallsCauseNoPause` |
| Three caches and buffers grow | Each has a bound | `TestKnownBugCacheKeepsPartsOfClosedTables`, `TestKnownBugBlockCacheGrowsWithBlockSize`, `TestKnownBugCompactionBufferGrowsWithLogHeight` |
| An executor's resident memory grew by 12% | The 10% are a benchmark's limit. [The heap reached a plateau](../unbounded-work/memory-benchmark-fails.md) | None; `BenchmarkMemory` measures it |
| A small shared collection waits 4 s per block under overload | That is the documented bound | `TestSmallCollectionsDoNotDelayBusyOne` asserts it |
| Slow readers delay a live feed | No change is lost, and no latency of a feed is promised | `TestKnownBugSlowReadersDelayLiveFeed` |
| A full gateway evicts requests and answers 429 | Those are the documented answers, and `unknown` is never wrong | `TestEvictedTransactionThatWasSentIsUnknown` asserts the boundary |
| Two slow executors of a cluster slow their company | Two exceed g = 1, and the receipts still come. In the simulator they did [take 98 s](repeated-deliveries-starve-slow-executor.md), which is fixed | `TestKnownBugTwoSlowExecutorsDelayOtherShard` |

Two further problems were only read, and not run again:

- **Commit gaps of 10.8 and 33.9 s after a node of each tier was killed.** [The first run](../../separate-machines-latency.md#open-problems) had [a lagging executor](lagging-executor-after-peer-crash.md), and the second a stall of dependency reads from before the kills. Both miss a target, and neither is explained by a measurement.
- **Emptied nodes that missed 90 s at load averages near 500.** [Their logs](../../test-suite.md) show steady progress. One had fetched 80 chunks per second.
