# What the fixes after v0.3.0 cost without faults

`workloads/smoke.json` at `--rate-scale 4`, which offers 4,000 transactions per second to 66 nodes, on one otherwise idle machine with 32 AMD EPYC cores.
1c64d1d2 (format 3) and adeedb78 (format 4) ran alternately, three times each, with [the benchmark's commands](../docs/internals/benchmark.md). Every history passed its check.

| Measure, in the order of the runs | 1c64d1d2 | adeedb78 |
|---|---|---|
| Peak phase: cross-cluster p99 of the worse 10 s window, ms | 167, 109, 123 | 107, 115, 113 |
| Peak phase: local p99 of the worse 10 s window, ms | 138, 76, 93 | 73, 79, 78 |
| Peak phase: orderers' CPU time per transaction, µs | 2,289, 2,114, 2,045 | 2,118, 2,100, 2,043 |
| Peak phase: executors' CPU time per transaction, µs | 1,391, 1,291, 1,260 | 1,294, 1,287, 1,247 |
| Read-back burst: transactions per second | 27,016, 30,403, 32,524 | 25,901, 28,114, 31,511 |
| Read-back burst: cross-cluster p99, ms | 206, 185, 184 | 304, 214, 212 |

The peak phase shows no cost. The read-back, a burst of about 1 s, was 3 to 8% slower in each pair, with a longer tail. Its cause was not examined.

## Three workloads at 300ceda5

On the same kind of machine, 1c64d1d2 and 300ceda5 ran alternately, three times each, through `experiments/targets/run.py`. `one-shard` had steps of 5 s, and `pallets` 0.6 times its durations.
Every history passed its check, with `--allow-dropped` where arrivals were dropped. The host withheld much CPU time in some runs, which dominates the differences.

| Measure, in the order of the runs | 1c64d1d2 | 300ceda5 |
|---|---|---|
| Seconds for which the cores waited for the host | 405, 82, 536 | 166, 22, 696 |
| `smoke`: local p99, ms | 186, 60, 36 | 86, 61, 137 |
| `one-shard` at 40,000 tx/s: p99, ms | 165, 127, 121 | 135, 118, 122 |
| `one-shard` at 120,000 tx/s: completed tx/s | 114,920, 116,887, 109,440 | 117,702, 117,633, 74,707 |
| `one-shard` at 160,000 tx/s: completed tx/s | 99,307, 154,128, 78,234 | 137,629, 159,293, 83,357 |
| `pallets` at 2,000 tx/s: cross-cluster p99, ms | 32,014, 1,263, 20,475 | 28,307, 629, 35,899 |
| `pallets` at 4,000 tx/s: completed tx/s | 2,128, 2,479, 2,575 | 2,702, 2,953, 2,407 |

The quietest pair shows no cost. The runs are too noisy to resolve a small one.

## Three workloads at f6969629

On the same kind of machine, now quiet, 1c64d1d2 and f6969629 ran alternately, three times each, through `experiments/targets/run.py`. `one-shard` had steps of 6 s, and `pallets` of 15 s. Every history passed its check.

| Measure, in the order of the runs | 1c64d1d2 | f6969629 |
|---|---|---|
| `smoke`: local p99, ms | 53, 32, 36 | 34, 35, 37 |
| `one-shard` at 40,000 tx/s: p99, ms | 112, 105, 104 | 110, 110, 105 |
| `one-shard` at 120,000 tx/s: p99, ms | 171, 162, 172 | 176, 170, 174 |
| `pallets` at 1,000 tx/s: cross-cluster p99, ms | 585, 229, 288 | 246, 273, 256 |
| `pallets` at 2,000 tx/s: completed tx/s | 1,760, 1,754, 1,838 | 1,728, 1,770, 1,676 |
| `pallets` at 2,000 tx/s: cross-cluster p99, ms | 9,005, 12,081, 4,477 | 9,742, 8,037, 13,013 |

Below capacity no cost shows. Above it, `pallets` completed less in two of three pairs, by 2 and 9%, and left more cores idle. The cause was not examined.

## Three workloads at 68ebaff9

The same method, on a quiet machine. Every history passed its check.

| Measure, in the order of the runs | 1c64d1d2 | 68ebaff9 |
|---|---|---|
| `smoke`: local p99, ms | 59, 43, 34 | 40, 38, 38 |
| `one-shard` at 40,000 tx/s: p99, ms | 107, 106, 106 | 105, 108, 117 |
| `one-shard` at 120,000 tx/s: p99, ms | 171, 177, 176 | 173, 167, 169 |
| `pallets` at 1,000 tx/s: cross-cluster p99, ms | 875, 307, 249 | 261, 261, 275 |
| `pallets` at 2,000 tx/s: completed tx/s | 1,759, 1,908, 1,627 | 1,837, 1,794, 1,812 |
| `pallets` at 2,000 tx/s: cross-cluster p99, ms | 16,746, 6,183, 16,676 | 5,882, 7,922, 5,242 |

The ranges overlap in every row. The worst pairs have a p99 that is 10 to 28% higher, and 6% fewer transactions of the overloaded `pallets`.

## Not measured

These workloads have no retention, transfer, change of members or fault. These costs are therefore unmeasured: the executors' scan for copies of purged values, the orderers' probes of idle collections,
the second fetch of block records in a long state transfer, the closure check of a transfer in format 3, and the added round trips of transfers in format 4.
