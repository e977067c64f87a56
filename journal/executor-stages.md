# The executor as stages, and preparation before the commit

## Problem

Six types shared one `pipeline`, and decryption started only after a block's commit. With threshold decryption that put a
network round trip on the critical path. The executor is now the packages `prepare`, `plan`, `apply`, `exchange` and `release`,
and `prepare` opens streamed batches while they are being ordered.

## Cost

`BenchmarkBlock` runs whole executors on a simulated network with real cryptography and files. It uses only messages, so
`benchmark_test.go` also builds at 834a111. It includes no sockets.

    go test ./internal/executor -run '^$' -bench Block/SHAPE -benchtime COUNTx -cpu 2 -records 10000000

The figures are one executor's CPU time, as the median and range of three alternating runs on an idle 32-core AMD EPYC virtual
machine. The seven shapes ran side by side. They include the new store, threshold decryption and the move of signature checks
to the orderers; the share of each was not measured.

| Shards | Block | Blocks | Unit | 834a111 | 1691699 | Ratio |
|---|---|---|---|---|---|---|
| 1 | Empty | 10,000 | µs per block | 102 (100-111) | 111 (110-114) | 1.08 |
| 1 | 1 transaction | 5,000 | µs per block | 617 (613-647) | 570 (539-574) | 0.92 |
| 1 | 50 transactions | 4,000 | µs per transaction | 66.4 (66.1-68.5) | 35.5 (30.8-38.2) | 0.53 |
| 1 | 1,000 transactions | 400 | µs per transaction | 43.1 (42.1-43.6) | 22.5 (20.2-24.5) | 0.52 |
| 4 | 1,000 transfers of 2 keys | 60 | µs per transaction | 25.1 (24.4-26.8) | 13.8 (13.7-14.0) | 0.55 |
| 4 | 250 transfers of 16 keys | 60 | µs per transaction | 103 (99-107) | 58.5 (57.7-60.1) | 0.57 |
| 4 | 20 transfers of 256 keys | 60 | µs per transaction | 1,184 (1,114-1,201) | 684 (665-705) | 0.58 |

The budgets of 25 µs per transaction and 700 µs per block hold in this benchmark for large blocks. The ratios of 0.3 and 0.55
are missed, and on separate machines an executor still used 43 µs per transaction at 110,000 tx/s.

The profile of large blocks is flat: opening 15%, prefetching 10%, sealing 10%, threshold decryption 10%, storing 7%, executing
6%, merging 4%. Across those, SHA-256 takes 11% and allocation 11%. In a block with one transaction the BLS share takes 62%.

## Changes after the first profile

These were measured together on a busy machine, so only the profile shares and the allocation counts are meaningful.

| Change | Share before, or effect |
|---|---|
| A hash table instead of a linear search for repeated keys | 20% of the time with 256 keys |
| A key's shard is hashed once, when it is parsed, instead of up to three times | 6 to 8% with many keys |
| A delivery reuses its streamed batches instead of copying, hashing and parsing them again | About 4% in large blocks |
| Written integers share allocations | With the others: 87,100 to 79,900 allocations per block of 1,000, and 234,700 to 110,000 with 256 keys |

## Wrong guess

The prepare stage first relied on the stream's receiver to report expired batches. The receiver forgets a batch silently once a
delivery names it, so a block that was never prepared kept its batches' quota forever. The stage now expires its own entries.

## Not tried

Every shard still opens, parses and plans the whole cross section. `executor-serial-path.md` continues this entry.
