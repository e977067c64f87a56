# The coordinator-based and flattened protocols, measured

## Problem

The design rejected both protocols on a paper model ([prior-work.md](prior-work.md)): with locks held for 5 ms, a hot key
allows 200 transfers per second. The expectation was at least twice the better baseline on `hot-records`.
[v0.1.0-runs.md](v0.1.0-runs.md#other-cross-cluster-protocols) has the method and every figure.

## Decision

**Cordon keeps one log per collection, for its single order and its latency, and not for throughput.** The expectation is
missed: saturated on `hot-records`, Cordon completed 0.98, 1.02 and 1.00 times the flattened protocol's rate, and 1.03 to 1.10
times the coordinator's.

| Cordon against | Coordinator-based | Flattened |
|---|---|---|
| Highest rate with cross-shard load, local network | 1.08 to 1.42 | 0.98 to 1.49 |
| The same at a round trip of 60 ms | 0.80 to 1.28 | 0.79 to 1.21 |
| Their cross-cluster median over Cordon's, local network | 1.3 to 2.6 | 1.1 to 1.9 |
| The same at 60 ms | 2.0 to 2.5 | 0.97 to 1.3 |
| Highest rate with single-shard load in a shared collection | 0.84 to 0.86 | 0.85 to 0.92 |

Only Cordon met the wide-area bound of 300 ms in all nine mixes at 10,000 tx/s. The flattened protocol met it in five, and the
coordinator in none. Neither baseline can keep the promise of one total order per collection, and both would need a recovery
protocol across shards, which costs them nothing here.

Nothing is taken into Cordon. The one repeated loss is single-shard traffic in a shared collection, where one seat orders the
data of four shards and then forwards it. That cause is inferred, not profiled. Logs per shard would remove it, and the single
order with it.

## Wrong guesses

- **"Hot keys ruin a coordinator."** The model assumed a lock per transaction. With one designated initiator per collection,
  batches have one order, so nothing needs a lock and Cordon's executor can run them. The coordinator then completed 52,100 tx/s
  with 16 hot keys and 42,200 with uniform ones, at 15% cross-cluster load. What removes contention is ordering first and
  exchanging values per batch, and the baselines can borrow that. Per-transaction locking was not built, so the model is untested for it.
- **"Flattened commit is too expensive in messages."** With vote relays, and notices that stay within a company, it costs up to
  21% more CPU than Cordon at 10,000 tx/s. At saturation the costs per transaction dominate, and all three share those.

## How to build them

| Option | Outcome |
|---|---|
| An executor with key locks, and prepare and commit records | Not built. It would need the participants to order the commit, and would compare two executors as well as two protocols |
| Wrap only the orderer's messages | Not built. Each phase would wait for a block interval, of up to 250 ms |
| A replaced file through `-overlay` | Not built. It needs a second build, which `go vet` and the linters do not see |
| Insert a layer between the orderer and its replica by reflection (chosen) | Everything else is the production code, and gains what that gains |

Without cross-cluster load the baselines reached 92 to 113% of Cordon's rate with no tuning, against a required 80%.

**Pipelining by itself**, for the coordinator at 60 ms and 10,000 tx/s, in single runs of 2 s at commit 36413ce. The flattened
protocol was not measured without it.

| Cross-cluster p50 / p99 ms | `15-zipf` | `50-zipf` | `100-hot` |
|---|---|---|---|
| One undecided group, as if it locked its shards | 468 / 652 | 562 / 792 | 626 / 971 |
| 16 undecided groups (default) | 391 / 472 | 439 / 548 | 433 / 618 |

## What failed

- The first version stalled on cross-shard dependency reads. A submission's minimum is a position of its own shard, and the
  initiator waited until its shard reached it. Such batches now bypass the production pool.
- With a bound of 250 ms, on a shared, busy machine, the search ended near 300 tx/s: the pacer's longest interval is 250 ms.
  The bound is now the one-machine target of 500 ms.
- The search first reported offered rates. One step met the bound at 58,700 tx/s while it completed 49,400.
- The host was busy during the wide-area runs at 15% (67 s of waiting for it in 179 s), which include Cordon's worst ratio.
  They were not repeated. The third run of `shared-single` ran out of time after Cordon's row.

## Not measured

A baseline whose batches involve only their transactions' shards. At 100% cross-cluster load a transaction costs Cordon 910 to
1,300 µs, against 500 to 570 on one shard of the same collection, partly because all four shards receive and decrypt it. Such a
baseline would save some of that, more with more shards, and pay for a batch per set of shards and for conflicts between them.
Cordon could save it too, by a cross section per set of shards. Both would show orderers which shards a transaction touches.

Separate machines, where one seat's orderers could become the limit, were not measured either. The papers' bodies were not
available, so the protocols follow the descriptions in [prior-work.md](prior-work.md).
