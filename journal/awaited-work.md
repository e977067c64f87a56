# Priority, leaders and idle shards: three bounds on the latency at the peak

## Question

In [the second trial](second-trial.md) a local request took 77 ms at the median, against an aim of 63, and its p99 was 154 ms or more, against 108. Three changes were still untried.
What can each gain, and what else do batching and ordering wait for?

## Where ordering waits

These are the median ms after the proposal of a private block, from the traces of a distributor's nodes at 40,000 tx/s. A bare message took about 1 ms.

| The voters have it | Notarize votes leave | Finalize votes leave | The seat delivers | Row 0 of the seat has it | Row 0 of the last shard has it |
|---|---|---|---|---|---|
| 1.5 | 3.0 | 5.8 | 7.7 | 9.0 | 10.4 |

That is five messages and two syncs, so queues, verification and wake-ups together add about 3 ms. The other 8 ms of a local request's 18 are the availability votes and the wait for the proposal.
Garbage collection had 2% of an orderer's profile. A block of `all`, with 32 voters and relays, reached row 0 after 24 ms. Most of the rest of a shared request's 49 ms is the pacer's.

## Bounds

`experiments/fullsize` ran 3 s of the peak with two seeds. A pair is the median / p99 in ms, at the maker. The filters' delay changes a whole request by up to 15 ms between seeds, so the stages are the better measure.

| Variant | Ordering of a local request | Certification in row 1 | Private transactions |
|---|---|---|---|
| The product | 26 / 123; 22 / 67 | 7.9 / 29; 8.8 / 26 | 87 / 177; 102 / 177 |
| The private collection has priority on every loop and core, and its messages are written at once | 22 / 104; 21 / 57 | 8.0 / 30; 8.7 / 23 | 84 / 169; 91 / 154 |
| 64 cores for each node | 22 / 106; 19 / 54 | 7.1 / 29; 7.7 / 24 | 76 / 169; 85 / 160 |
| No event ever waits for another, not even on the loop | 16 / 85; 15 / 46 | 5.7 / 21; 6.3 / 19 | 61 / 138; 64 / 117 |
| The product, in a later build and after a shorter warm-up | 23 / 86; 25 / 103 | 7.9 / 28; 8.6 / 27 | 88 / 183; 98 / 182 |
| There, the private collection's leader never stalls | 19 / 53; 19 / 52 | 8.0 / 19; 8.3 / 26 | 82 / 141; 79 / 138 |
| There, no orderer of the maker stalls | 17 / 47; 16 / 41 | 8.3 / 28; 8.9 / 31 | 81 / 127; 74 / 109 |

**Priority for awaited work gains 1 to 4 ms of ordering in the model, and nothing in the certification.** `experiments/fullsize/private-priority.patch` has it in its ideal form, and it costs the shared collections 1 to 2 ms and the nodes 3% more writes.
The model's ordering takes 22 to 26 ms, and the real one 18, with about 3 ms of queues in all. Most of what a message waits for is the rest of its own block's work. It is not built.

**The least stalled orderers already lead, relay and stream,** by [their jitter](slow-orderers.md). The model overstates what remains, since its machines lose up to 30% of their time, which is mostly below that rule's limit.
Real machines are either quiet or starved. In three runs, the median orderer lost 2% of its two cores, and a tenth lost over 13%. Of the 24 private collections' leaders, the median one lost 1.5%, and 22 lost at most 7%.

**Not waking a shard gains nothing.** Of 4,000 blocks at one shard of the maker, 3 had neither a section for it nor a cross section. Another 28% had a cross section without a key of that shard, but only decryption shows that, and the shard must still store the block.

## What stands in the way

The firewall was 52 of the 77 ms, while a certification took 8 ms at the median and 34 in the slowest 1%. [Announced sessions](announced-sessions.md) remove up to a third of that tail, and the rest of that stage is [the delay](release-delay.md).
The variant without any waiting event shows the limit of saving CPU time: a third of the model's latency.

## Distant sites and hubs

The model ran one seed of each, with announced sessions and the delays by regret. A pair is the median / p99 in ms at the first company. v0.4.0 cannot run in the model.

| Workload | Private | Shared | Cores of an orderer |
|---|---|---|---|
| `pinegate` at 40,000 tx/s, in three sites 60 ms apart | 81 / 143 | 195 / 272 | 0.9 |
| `national-network-45` at 12,000 tx/s, in sites 70 ms apart, with four cores for the hub's nodes | 72 / 188 | 191 / 325 | 1.5 |
| The same at 48,000 tx/s | 152 / 335 | 267 / 464 | 1.9 |
| That with two cores | 562 / 926 | 606 / 1,021 | 1.8 |

A shared request's ordering takes about 155 ms there: a wait for the leader's previous notarization, and two rounds between sites. The hub's aims of 350 and 500 ms leave under 10% of margin in the model.

## Small collections against v0.4.0

`many-collections` ran as 110 processes on five cores of a busy machine, with only 40 tx/s to its small collections, once for each version. A transaction then has a block of its own.
The nodes used 2.42 cores, and v0.4.0's 3.04: **0.80 times as much, against an aim of 0.7.** The latency was 29 / 88 ms against 52 / 131. Ed25519 verification is still about half of an overloaded hub orderer's time.

On a quiet 32-core machine, a `spread` of 10 s showed a regression at 96d7d633. The small collections had 598 / 45,935 ms, and v0.4.0's 368 / 971. A quarter of that phase's transactions drained at 20 to 30 tx/s.

Our first guesses were the readback and the block intervals. The cause was [the partners' debts](release-margin.md). Every shared collection of a small partner includes the hub, so all that its filters spend is one debt, and they hold those collections at half of the bucket.
An overload on five cores reproduced it: the partners' balances stayed near 500 bits, and their firewall took 9 s at the median after the load had ended. Without debts, the small collections had 990 / 2,582 ms and drained at once.
The filters spent 20 to 60 bit/s in both runs, so a longer overload also emptied the buckets without debts.

## One shard against v0.4.0

`experiments/targets/run.py --stages` ran `one-shard` with steps of 7 s on a quiet 32-core machine, alternating three times. The build had announced sessions, and the delays by regret. Cells are the median run's median in ms, for v0.4.0 and then this build.

| tx/s | A request | Ordering | The executor | Row 1: certification; delay | Row 0: certification; delay |
|---|---|---|---|---|---|
| 25 | 13.6, 15.0 | 2.9, 2.9 | 0.6, 0.7 | 2.0, 2.1; 3.8, 3.4 | 5.5, 6.2; 7.8, 8.5 |
| 5,000 | 27, 30 | 4.9, 5.1 | 1.5, 1.1 | 2.7, 2.1; 8.8, 9.8 | 11, 13; 14, 17 |
| 40,000 | 70, 73 | 18, 18 | 5.4, 5.7 | 8.6, 9.1; 20, 20 | 23, 24; 28, 27 |
| 120,000 | 118, 151 | 23, 20 | 21, 27 | 29, 35; 44, 57 | 48, 60; 54, 81 |
| 160,000 | 137, 169 | 24, 24 | 30, 35 | 39, 44; 56, 79 | 60, 84; 67, 96 |

Ordering is unchanged. Of the 33 ms at 120,000 tx/s, the executor has 6, and the two rows' margins above their certifications most of the rest. About 2 ms of the executor's were the deferred values of sessions, which are gone.
We did not find the other 3 to 4: `BenchmarkBlock` takes the same CPU time in both versions.
