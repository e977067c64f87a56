# Fewer blocks for a slow node that every quorum needs

**Problem.** After one node of each tier was killed on [352 machines](flow-lanes-trial.md), one company always needed a node with half of its CPU time, and dropped up to 15% of the load.
At 40,000 tx/s a cluster delivers 380 blocks a second, and three quarters of an orderer's messages are per block. Three rules should have lengthened the intervals, and none did:

- The pacer and the block budget ignored a firewall latency below 500 ms. By then the filters' delay had risen to the backlog, from which it falls slowly.
- The budget followed f+1 late orderers. With one orderer dead, a single late one delays every quorum.
- A private collection ignored the budget, and its period ended at 32 ms. Its executors exchange values once per block, so two slow ones in different shards add their stalls in every round.

**Decision.** [One controller](../docs/internals/flow-control.md#the-block-budget) requests an interval as long as the measured delay, for all collections. A private collection also follows the age of its own oldest unanswered block.
The pacer's two medians and the budget's separate rules for lateness and for the firewall are deleted.

## Measurements

`experiments/fullsize` killed a node of each tier in every cluster for 8 s. Two of the maker's executors and one of its voters were stalled for 60% of the time. One run of each, in ms:

| | Before | After |
|---|---|---|
| Private transactions, median / p99 | 2,911 / 5,007 | 278 / 437 |
| Shared cross-shard ones | 274 / 2,604 | 246 / 375 |
| Longest gap of the private collection | 1,996 | 342 |
| Blocks/s; cores of an orderer | 331; 1.28 | 214; 0.88 |

Without a fault the rule requests nothing, and the model's counts differ by 1%. `TestSlowNodesThatEveryQuorumNeedsCostOnlyLatency` has each cause by itself, with three seeds here:

| Slow node | p99 before | p99 after |
|---|---|---|
| Executors of two shards | 1,891 to 2,835 | 306 to 373 |
| A voter | 208 to 1,087 | 240 to 707 |
| An orderer of a following cluster, with events of 150 µs; two runs | 2,128; 2,194 | 392; 303 |

### Real processes

`experiments/leaderkill` ran one company with three shards at 5,000 tx/s on four busy cores, once for each cell. A cell is the worst p99 of 5 s, before the kills / with them / after the return.

| One node of each cluster | Before | After |
|---|---|---|
| An executor is stopped for 75% of the time | 946 / 720 / 1,185 | 384 / 646 / 429 |
| An orderer, for 80% | 325 / 523 / 431 | 291 / 451 / 419 |

A 32-core machine ran the following with shortened phases and fewer records. Its host took from none to a fifth of its CPU time, so only the pairs are comparable.

| Workload | Result | Compared with |
|---|---|---|
| `many-collections`, `spread`: local; cross-cluster | 256 / 575; 407 / 1,302. Two runs on a contended host had medians of 1,200 to 1,700 | Before: 427 / 957; 499 / 1,472 |
| The same, `before`, which follows a burst of reads | **140 / 338** | Before: 45 / 104 |
| `pallets`, `steady`: cross-cluster p99; `peak`: tx/s | 847 and 583; 2,827 and 3,269 | v0.4.0: 22,494; 2,892 |
| `one-shard` at 160,000 tx/s: p99 | 209, 226, 228, 277, 499, **1,277, 1,736, and two runs that dropped load** | The host took the most time in the last two. The model shows no change with 45% of stalls |
| A lagging executor's peer is killed: longest gap | 503, 641, 765. On five busy cores: 755, 873, 1,298 | |
| Bursts of 3x and 10x, once each: seconds from the drain to a normal latency | `small` 4 and 3; `many-keys` 2 and 5; `large-values` **26** and 6; `large-reads` **not within its phases of 15 s** | A light client's median was 0.4 to 2.4 s |
| The leader is late or stopped, four ways; a slow and a lying filter: p99 against fault-free | 0.97 to 1.09; 1.06 and 1.06 | |

## What failed

- **Wrong guess: a starved voter collapses by itself.** The starved voter's collapse in the simulator came from the simulated client's short timeouts. With the SDK's rule, all 8 runs had a p99 of at most 560 ms.
- **An eighth of the latency would be too little.** A small collection has 17 tx/s, so an interval of 30 ms saves few of its blocks. The interval must be about as long as the delay.
- **The lowest latency of all collections missed the private one.** With two slow executors, only the private collection was late, since only its blocks come faster than their exchange.
- **A median of the last 7 releases reacted late.** A late collection's releases arrive in groups. The age of the oldest unanswered block cut the first p99 from 833 to 592 ms, and needs no state.
- **32 times the lateness overshot.** The backlog of the first 200 ms caused a request of 500 ms, and the shared collections' p99 was 512 ms instead of 180.
- **The lowest lateness missed a starved voter.** Two voters that were stalled for 65% of the time had a punctual timer every 200 ms, and the private p99 was 2.5 s. With half of the median lateness, among other changes, it was 245 ms.
- **16 times the lateness was too little for 198 collections.** The model had 27 leader changes instead of 1. With a factor of half the active collections it has 2.
- **An interval as long as the delay was too long on 352 machines.** Nothing was dropped, but one company's filters held releases for up to 540 ms because of its executor's stalls, and it requested up to 500 ms.
  Its partners' blocks fell to 125 a second on orderers that were a third busy, and shared transactions had a p99 of up to 940 ms. A long delay now counts by a quarter. That has run only in the model, where the first table's case has a private p99 of 484 ms.
  An executor that is stalled for 75% of the time exceeds the target either way, with 1.9 s.
- **A period of 96 ms exposed an overshoot of admission.** Each of four origins used the whole allowance for slow ordering, which raised a burst's queue from 3.4 to 5.4 s.
  An origin now estimates its part of the cluster's load, and the model's lasting queue under a threefold overload fell from 1.85 to 0.8 s.
  That overshoot had also hidden two faults of the window: its spare room decayed while releases paused, and it opened by only 1.6 times per round trip at 500 ms. The p99 from idle is now 1.5 s instead of 2.3.

## At five times the load

A queue appears only when the orderers have saturated, and their repeated offers then prolong the overload. The model stepped to 130,000 tx/s for 1 s, and then to 200,000. A cell is the last second's median / p99, of one run.

| Option | From 60,000 tx/s | From 40,000 |
|---|---|---|
| The product | 811 / 1,407 | 5,297 / 5,976 |
| The wait of verification jobs also counts as a delay | 1,299 / 2,020 | |
| A shared collection is paced as one of 24 instead of 8 | 620 / 1,028 | |
| A request from the modelled utilization above 0.5 | **323 / 451**, but the median at 60,000 rises from 95 to 114 | |
| The same above 0.65, which is `experiments/flowcontrol/utilization-request.patch` | | **420 / 714**, and no change at 40,000 |

The last two act before any queue exists, and so show a partner the cluster's volume on idle machines. They are not in the product for that reason.
The model's orderers need more CPU time than real ones at this rate, because its clients pack no transactions.

## Costs and limits

- A node that is saturated *before* the fault is not needed, so it causes no request, and its backlog becomes a gap once it is needed. At three times its capacity, half a second of that cost 0.9 s.
  Following a single slow orderer would let a faulty one impose an interval.
- A partner now sees a request once the shared collections' releases take over 110 ms, instead of 600. The private collection's latency never causes one that a partner sees, but punctual releases of any collection prevent one. A partner that delays its own collection can thus tell whether others are active.
- In a cluster with a needed slow node that is not saturated, the median doubles while the p99 stays about equal.
- **Without a fault, one slow cluster paces its partners.** After 60 s at 40,000 tx/s on 352 machines, two clusters' filters held releases for 140 to 170 ms. Shared blocks then waited 40 ms at the median, and the cross-cluster p99 was 293 ms instead of 155.
  A threshold of 160 ms for requests would avoid that. It is untried, because the same requests probably protect the orderers at 200,000 tx/s, where no signal of their own comes early enough.
