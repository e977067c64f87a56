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

This workload has no retention, transfer, change of members or fault. These costs are therefore unmeasured: the executors' scan for copies of purged values,
the second fetch of block records in a long state transfer, and the closure check of a transfer in format 3.
