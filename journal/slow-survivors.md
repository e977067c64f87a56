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

## What failed

- **Wrong guess: a starved voter collapses by itself.** The starved voter's collapse in the simulator came from the simulated client's short timeouts. With the SDK's rule, all 8 runs had a p99 of at most 560 ms.
- **An eighth of the latency would be too little.** A small collection has 17 tx/s, so an interval of 30 ms saves few of its blocks. The interval must be about as long as the delay.
- **The lowest latency of all collections missed the private one.** With two slow executors, only the private collection was late, since only its blocks come faster than their exchange.
- **A median of the last 7 releases reacted late.** A late collection's releases arrive in groups. The age of the oldest unanswered block cut the first p99 from 833 to 592 ms, and needs no state.
- **32 times the lateness overshot.** The backlog of the first 200 ms caused a request of 500 ms, and the shared collections' p99 was 512 ms instead of 180.
- **A period of 96 ms exposed an overshoot of admission.** Each of four origins used the whole allowance for slow ordering, which raised a burst's queue from 3.4 to 5.4 s.
  An origin now estimates its part of the cluster's load, and the model's lasting queue under a threefold overload fell from 1.85 to 0.8 s.
  That overshoot had also hidden two faults of the window: its spare room decayed while releases paused, and it opened by only 1.6 times per round trip at 500 ms. The p99 from idle is now 1.5 s instead of 2.3.

## Costs and limits

- A node that is saturated *before* the fault is not needed, so it causes no request, and its backlog becomes a gap once it is needed. At three times its capacity, half a second of that cost 0.9 s.
  Following a single slow orderer would let a faulty one impose an interval.
- A partner now sees a request once the shared collections' releases take over 110 ms, instead of 600. The private collection's latency never causes one that a partner sees.
- In a cluster with a needed slow node that is not saturated, the median doubles while the p99 stays about equal.
