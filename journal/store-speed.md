# Less CPU time and fewer waits in the record store

This continues `record-store.md`.

## Problem

The store took 26% of an executor's profile. A read that missed the page cache waited for the disk alone, some query pages cost
twice as much as in v0.1.0, and every start rebuilt the same memtable.

## Point reads and writes

The aim was to halve the CPU time, and it was missed. The figures are from an otherwise idle 32-core AMD EPYC virtual machine with
`GOMAXPROCS=2`, in three alternating runs of 168b395 and 46382b0.

| Benchmark | Before | After |
|---|---|---|
| `TransactionMix`, 1.5 million transactions on 5 million records, CPU µs each | 6.4, 5.8, 6.5 | 4.5, 5.5, 4.9 |
| Of that, prefetching | 2.2, 1.9, 2.1 | 1.3, 1.6, 1.5 |
| Of that, adding to the memtable | 0.87, 0.83, 0.88 | 0.54, 0.80, 0.61 |
| Of that, sorting the memtable | 0.76, 0.65, 0.77 | 0.45, 0.48, 0.52 |
| `UncachedRead`, µs per key | 77, 120, 105 | 31, 43, 27 |
| `OpenCollection` with a full memtable, ms | 125, 174, 139 | 112, 118, 127 |

- **Batches of 32 keys** take each step together, so that their cache misses overlap. With the new merge of sorted keys, that gave
  10.3 against 8.3 µs in one simultaneous pair on an overloaded machine.
- **Disk reads** are first tried with `RWF_NOWAIT`, and the misses are started with `POSIX_FADV_WILLNEED` before any is awaited.
  Goroutines would do the same, but the simulator needs a store that starts none.
- **A flush refreshes the record cache**, and the sort is a radix sort. They were not measured separately.
- **Later**, searching a data block by the lengths of its keys and sizing a memtable like its predecessor gave 7.5 against 7.1 µs
  together, again in one pair on an overloaded machine.

Wrong guess: that overlapping the misses would remove most of their cost. The profile is now flat. A quarter is system calls, half
of them the one read for each record that is seen for the first time. The next item is keeping the memtable sorted, at about 8%.
Sorting only at a flush would save most of that, but the first scan would then wait for the sort of 400,000 keys.

## Queries

CPU µs per page in three simultaneous pairs of profiles, on an overloaded machine:

| Page | v0.1.0 | Now |
|---|---|---|
| Scan of 4-byte values | 1,535 to 2,085 | 785 to 790 |
| Scan of 1 KiB values, a new page each time | 665 to 910 | 770 to 850 |
| Scan of 1 KiB values, always the same page | 262 to 342 | **380 to 382** |
| Scan with 100 versions per key | 395 to 485 | 105 to 120 |
| Scan of a past position | 610 to 720 | 140 to 160 |
| History, one version per block | 1,735 to 2,215 | 505 to 785 |
| Feed, 100 transactions per block | 935 to 1,040 | 750 to 810 |
| Feed, one transaction per block | 360 to 427 | 295 to 335 |

- A repeated page of scattered values is still slower. It takes 250 system calls, where Pebble had a block cache. A cache of values
  would save about 0.08 ms of a query that takes over 10, so there is none.
- The earlier comparison had left out the scan with 100 versions per key, which took 2,040 µs. The iterator stepped over up to 64
  versions, each a cache miss. Each part of the index now skips a key by itself.
- `BenchmarkFullPage` keeps a feed's block records in memory, and so hid that loading one took 10 µs against 6 to 7. Reading
  consecutive blocks together takes 2.4.

## A restart

The earlier comparison, 0.83 s of CPU time against 0.26, had one sample of each. Both stores depend on how full their memtable is.
After 600,000 transactions on an overloaded machine, the first restart took 0.25 and 1.77 s in v0.1.0, and 0.29 s in this store.
The systematic difference was the second restart: 0.07 s against 0.26. A start now writes the rebuilt memtable to a run in the
background. In one run, the first restart then took 0.63 s with that work, and the next two 0.03 s.

## Compression of closed segments: rejected

The value log of those 600,000 transactions has 235 bytes for each. One run of `klauspost/compress` on it, in user CPU time:

| Method | Block | Saved, bytes per transaction | Compression, µs per transaction | Decompression, µs per block |
|---|---|---|---|---|
| S2 | 4 KiB | 40 | 0.29 | 1.9 |
| S2 | 64 KiB | 47 | 0.41 | 31 |
| Zstandard, fastest | 4 KiB | 41 | 3.0 | 4.4 |
| Zstandard, fastest | 64 KiB | 54 | 2.2 | 53 |

The best case saves 14% of an executor's bytes. It would read and write every segment again, add an index from offsets to blocks, and
add 1.9 µs to a read of a value that takes about 1. The workload's documents are random bytes. Real JSON documents would compress
far better, and that was not measured.

## Two bounds that were too high

- **A damaged Pebble block** of 512 KiB took 12 s to report. After a mismatch, Pebble computes the checksum up to 327,680 times to find
  a flipped bit. The file system under Pebble now verifies each block of at least 4 KiB first. That relies on each read being one
  block, which holds for local files in the source of v2.1.7 and must be checked at an update.
- **Bundles** could take 24 GiB, since a checkpoint interval counted only requests. Deleting them earlier is unsafe, and an executor
  cannot choose a checkpoint alone. Headers now count the reserved results, which bounds them at 1.6 GiB by calculation.
