# The full topology in virtual time

## Problem

A run on 352 machines costs 11 core-hours a minute, and which machines are slow changes between runs, so it cannot rank small changes.
One machine cannot carry the peak through 352 processes, and the earlier model of the path ran none of the nodes' code.

## Design

`experiments/fullsize` runs the real machines in the simulator, with the arrivals of a workload file. The messages of one round of an event loop share a write per link.
A write costs the sender's loop 35 µs, the receiver's 20, and each kernel 100. Signatures and pairings cost about twice their time on a quiet core, and a sync takes 1.1 ms.
Each machine stalls for a random share of the time, 15% on average, in Pareto-distributed stalls of about 4 ms.

With all companies loaded, a virtual second took 37 s, and the profile was flat. Only the collections of one observed company now get load, which takes 18 s. Its partners are therefore too idle.

## Fit

This is the maker at 40,000 tx/s: the median node of [run C](flow-lanes-trial.md), and the mean node of the model's second to fourth second at 3ad289e2. A pair is the median / p99 in ms.
The costs were chosen with these figures in view, so the agreement is no validation.

| | 352 machines | Model |
|---|---|---|
| Blocks/s | 373 | 440 |
| Writes/s of an orderer; a filter; an executor | 2,870; 1,270; 1,680 | 3,450; 1,580; 2,190 |
| Cores of an orderer; a filter; an executor | 1.31; 0.62; 0.97 | 1.24; 0.69; 1.02 |
| Ordering of a private transaction | 43 / 125 | 33 / 82 |
| Ordering of a shared one | 95 / 353 | 41 / 95 |
| Firewall | 81 / 113 | 41 / 80 |

The counts and the cores are within a third, but the latencies are about half of the real ones. Use the model to compare two versions, and not to claim a target.
It omits session keys' and storage's CPU time, garbage collection, the SDK's credit shares and packing, and the queues of the machines' tunnel.
