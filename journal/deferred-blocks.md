# Deferring the blocks that no local client awaits

The first version, below, was rejected for a wrong reason. [The second](#the-second-version) is in `internal/stream/deferrer.go`.

Most of a cluster's blocks in shared collections hold only a partner's transactions, or nothing for its shard. Each cost 18 socket writes on the way to the executors at f=g=h=1, and up to 12 more
for its streamed batch, although no client of the company waited for it. A write costs more than executing such a block.

In the first version, a patch to 0f51df55, an orderer held such a block until it delivered one that is awaited, or for at most 32 ms. Filters and executors
need no change: the blocks arrive in one read, and leave in one write.

| `BenchmarkPartnerBlocks`, simulated, one seed | Writes/s toward one company's executors | Its clients' p50 / p99, ms |
|---|---|---|
| One shard, before | 6,706 | 25.5 / 46.7 |
| One shard, deferred | 3,117 | 25.8 / 46.8 |
| Three shards, before | 15,124 | 27.9 / 51.0 |
| Three shards, deferred | 7,277 | 27.5 / 49.0 |

The simulator charges nothing for a write there, so it shows only that no awaited block waits. With three companies as processes on three cores of a busy machine, in two alternating pairs of runs each:

| Load | TCP segments/s of all nodes, before; after | Median in ms, before; after |
|---|---|---|
| One shard, 120 tx/s, half of them shared | 19,674 and 21,006; 18,837 and 19,860 | 75 and 49; 52 and 42 |
| Two shards, 60 tx/s, 30% shared and cross-shard | 20,622 and 20,609; 19,909 and 19,945 | 33 and 40; 26 and 25 |

That is 3 to 5% of all segments. CPU times and latencies were too noisy to show more. In a third pair, beside other work on the same cores, every median was 100 to 275 ms, and each variant won once.

## Why it was rejected

On 352 virtual machines at 40,000 tx/s, in one run of a build with the patch, the p99 of staleness was 186 ms, against 6 with v0.4.0. The p99 of the executors' queue was 79 to 330 ms.
We blamed the patch, and **that was wrong**: a later run without it had 226 ms. Its effect on separate machines is not established, and the simulated benchmark has no dependency reads.

Its measured gain was also small, and three simulated scenarios failed with it, one of them with two leader changes in an overloaded hub.

## The second version

[The gains](orderer-writes.md) come from three differences.

- **The deferral belongs to a link, and counts from its last write.** An idle link defers nothing, so a lone transaction and every lightly loaded test behave as before. The three scenarios pass unchanged.
- **Half of the awaited copies are deferred too.** Each filter of row 0 gets two at once, from different orderers than its peer. Row 1 takes the first of both filters, and so still the first of all four orderers.
- **Streamed batches use the same mechanism,** in filters too. They used to wait for their own collection's next delivery, and so caused a write of their own in a sparse collection.

With one filter of row 0 stalled for 90% of the time, only two orderers reach the other at once. In the model, the private p99 was then 202 ms, and 200 if all four did.

A filter replaces a source that is later than another orderer. A source may defer a block that another link has just carried, so a small block without replies is no evidence for that.

## What an awaited block needs

- **Its predecessors and its dependencies on this shard.** An awaited block takes the deferred blocks of all collections with it. A read is ordered only after orderers have announced the dependency's block, so those orderers already hold it.
- **Other shards' values for those.** A shard does not know the origins of another shard's section. Any such section therefore ends the deferral if a cross section is waiting.
- **Checkpoints** are never deferred, because flow control reads their times, and partners see its slowdowns.

## Rivals

The time at which a block enters a supplier's firewall then depends on the supplier's other collections. Nothing that a partner sees depends on that time, because commits, attestations, deliveries
to followers and announcements all precede it. Deferring any of those would show one maker when another's orders end the wait. `TestRivalsOrdersChangeNoAnswerToDependencyProbes` probes for that.
An announcement does depend on the last release, whose time follows the filters' shared delay with or without a deferral.
The probe fails if a voter holds its attestation for 64 ms or until its next commit in another collection, which is a mutation in `test/mutation`.

## Not built

Executors send their values for a deferred cross section at once, although no shard replies. Those of one flush share their writes anyway.
