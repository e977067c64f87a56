# Which recorded limits break a promise

A model compared the recorded problems of memory, fairness and overload with the requirements, and with the promises of v0.3.0's manual. A second model repeated that, and ran each test.
None in this table breaks a promise. They are speed work, and the speed targets that they affect are [reported as missed](../../../docs/performance.md).

| Problem | Promise that was checked | Verdict | Test |
|---|---|---|---|
| Throughput falls beyond saturation | [Every transaction gets a receipt](../../../docs/internals/guarantees.md#progress). The required peak is 40,000 transactions a second | The receipts come. No throughput is promised for a load above a deployment's maximum | `TestSaturatedExecutorsLengthenTheInterval`, since [the interval follows the delay](../../slow-survivors.md) |
| Many short calls delay a collection by 1 s | [Others keep their share](../../../docs/internals/guarantees.md#availability) when a client floods | That promise excepts many contract calls. The others' transactions complete | `TestKnownBugManyShortCallsCauseNoPause` |
| Three caches and buffers grow | The only promised amounts of memory are those of [a call](../../../docs/contracts.md#limits), [an import](../../../docs/import.md) and [a gateway](../../../docs/internals/gateway.md#a-full-gateway) | None of them applies to these, and each has a bound | Two are fixed. `TestKnownBugBlockCacheGrowsWithBlockSize` |
| An executor's resident memory grew by 12% | The same. The 10% are a benchmark's limit | Nothing grew but [the runtime's free pages](../unbounded-work/memory-benchmark-fails.md#the-executors-resident-memory), which the benchmark counted | `BenchmarkMemory` now omits them |
| A small shared collection waits 4 s per block under overload | Others keep their share when a collection floods. Hot records must cause no stall | v0.3.0 states the 4 s as that promise's limit. The collection keeps committing | `TestSmallCollectionsDoNotDelayBusyOne` asserts the bound |
| Slow readers delay a live feed | [A feed](../../../docs/queries.md#the-change-feed) has every change, in order. A stopped shard delays a gateway's other groups by about 1 s at most | No change is lost. The readers are of the same group, and no latency of a feed is promised | `TestKnownBugSlowReadersDelayLiveFeed` |
| A full gateway evicts requests and answers 429 | 429 means not sent, and 504 unknown. A broken stream never looks complete | Each answer is [the documented one](../../../docs/internals/gateway.md#a-full-gateway), and true | `TestEvictedTransactionThatWasSentIsUnknown` and `TestLargeResultsAreBounded` assert the boundary |
| Two slow executors of a cluster slow their company | Every transaction gets a receipt within the fault bounds. One company's outage stops no collection without it | Two exceed g = 1, and the receipts still come. In the simulator they did [take 98 s](repeated-deliveries-starve-slow-executor.md), which is fixed | `TestKnownBugTwoSlowExecutorsDelayOtherShard` |

Two further problems were only read, and not run again:

- **Commit gaps of 10.8 and 33.9 s after a node of each tier was killed.** [The first run](../../separate-machines-latency.md#open-problems) had [a lagging executor](lagging-executor-after-peer-crash.md), and the second a stall of dependency reads from before the kills. Both miss a target, and neither is explained by a measurement.
- **Emptied nodes that missed 90 s at load averages near 500.** [Their logs](../../test-suite.md) show steady progress. One had fetched 80 chunks per second.
