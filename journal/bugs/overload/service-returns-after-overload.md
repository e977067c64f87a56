# Four stalls of v0.3.0 that had no test

**Found** by measurements of v0.3.0, and examined later by a model. The question for each was whether admitted work completes, and whether service returns once the overload ends.
The simulator's tests below are much smaller than those runs, which were not repeated. They pass without a further fix.

| Observation | Explanation | Test |
|---|---|---|
| [Large cross-cluster transactions waited 30 to 79 s](large-transactions-wait-under-overload.md) | They queue in the clients. Above 30 s, the SDK also [discarded their answers](late-answers-are-discarded.md), which is fixed. That this left cores idle is an inference | `TestLargeCrossShardTransactionsCompleteAfterOverload` |
| Killing a node of each tier in every cluster of 352 machines gave gaps of 1.5, 10.8 and 33.9 s | In the run with 10.8 s, [an executor already lagged](lagging-executor-after-peer-crash.md) when its peer was killed. The run with 33.9 s [had not recovered from its dependency reads](../stalled-reads/waiting-reads-keep-voters-overloaded.md). Without either, no transaction of the test takes 1 s | `TestKillingOneNodeOfEachTierCausesNoGapInDependencyReads` |
| Executors hardly progressed on a backlog, at low processor use | [A budget charged them for waiting](busy-executor-serves-sessions-slowly.md), which is fixed | `TestBusyPeersServeStoredBlockAtTheirJobRate` |
| Emptied nodes took over 90 s to return, at load averages of 250 or more | A node with less CPU time than the load takes cannot catch up during it. In the test it delays no transaction, and is ready 8 to 11 s after the load | `TestSlowEmptiedNodeCatchesUpAfterLoad` |
