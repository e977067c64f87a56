# Storage: one Pebble-backed store for orderers and executors

Executors' records have since moved out of Pebble; see `record-store.md`.

All figures are from a shared 32-core virtual machine with other work running, without cgo. "2 cores" means
`GOMAXPROCS=2`. A range covers three alternating runs; a single figure is one run.

## Decision

Orderers keep their block log and votes in Pebble, behind the same `kv.Store` as the executors' records.

| Option | For | Against |
|---|---|---|
| Custom log file (not built, not measured) | Writes each byte once; no compaction | Needs its own index, checksums, recovery, vote replacement and simulator model |
| Pebble (chosen) | One crash model, one in-memory double, group commit, lookup by key | Writes each byte two to three times |

A 2 KiB append with its fsync takes 0.3 ms, against a 100 ms budget. It costs about 0.2 ms of CPU, so 128 orderers
at 300 syncs per second would use 7 cores. How much of that is the fsync itself was not measured; sync less often first.

## Value separation for the log

`BenchmarkAppendAndSync`, 2 cores, 12,000 commits over 32 key prefixes:

| Value | Layout | CPU per commit, us | p50, us | p99, us | Write amplification |
|---|---|---|---|---|---|
| 2 KiB | in tables | 187-198 | 289-304 | 537-625 | 2.4 |
| 2 KiB | in blob files | 174-212 | 267-340 | 465-598 | 2.7 |
| 64 KiB | in tables | 957-999 | 392-453 | 2,437-2,972 | 5.7-6.2 |
| 64 KiB | in blob files (chosen) | 395-474 | 271-285 | 1,204-1,280 | 3.0 |

## What Pebble v2.1.7 does

- **Sync covers earlier batches.** Records enter the log under the commit mutex, and `rotateWAL` closes and syncs a log
  before it creates the next. An empty batch skips the sync, so `Sync` commits a log-only record. The crash test fails
  when that record is unsynced.
- **Wrong guess: its log format detects damage to synced records.** A flipped bit early in a synced log made `Open`
  succeed without an error. The writer's synced offset also omits full blocks. The `SYNCED` watermark now catches a
  damaged, truncated or deleted log, at no measurable cost (p50 304-317 us with it, 313-436 without). After a power loss
  the watermark may be stale, and damage to the batches past it goes undetected.
- **It panics on a failed log write**, in `rotateWAL` with a mutex released that a deferred call unlocks, so `recover`
  cannot help. A file system wrapper reports the failure to `OnFatal` first.
- **It polls when idle**, in the compaction scheduler and the disk health checks. Without both, an idle store costs 5 us
  of CPU per second and 1 MiB of heap. The non-polling scheduler's constructor is named for tests; recheck it on upgrade.
- **It charges memtables to the block cache**, so the presets add two memtables to the cache size.

## Records and genesis

Values are 200 incompressible bytes unless stated. Files were mostly in the page cache. Compression is off, untried.

| Operation | Result |
|---|---|
| Build 10 million records, one / two concurrent spills | 0.81 / 1.20 million per second |
| The same with 4-byte values | 1.53 / 2.28 million per second |
| Build 62 million records | 0.79 million per second, 389 MiB peak resident |
| Install 20 million records by hard links, with opening the store | 73 ms |
| Read, verify and install 20 million records between two stores, 2 cores | 248 MB/s, which puts 12 GB at 48 s |
| Read a present key among 2 million / 20 million, 2 cores | 6.5 / 25 us; 5.6 / 20 in groups of 64 |
| Read an absent key among 2 million / 20 million, 2 cores | 2.6 / 5.0 us; 1.0 / 2.0 in groups of 64 |
| Apply a record version in batches of 100 (short run, little compaction) | 1.7 us |
| `memorykv`: one Apply, Sync and Get | 1.3 us |

The 62-million build misses the target of 1 million records per second. It writes each record twice, 27 GB in all, and
`dd` wrote 490 MB/s on this machine, which alone accounts for 55 of its 78 s.

A receiver loads 16 chunks as one table, because a table per chunk would mean 12,000 ingestions with several fsyncs
each. Chunks are rebuilt from position 0 instead of stored, which would double the genesis on disk.

## Open

- One timed run of `FuzzKeyEncoding` failed without saving an input, and its message was not kept. Three timed runs and
  3 million executions did not reproduce it. See [the later reproduction](bugs/library-assumptions/timed-fuzz-run-fails.md).
- Later changes to reads and compactions are in `executor-pipeline.md`.
