# The executor's store: a value log, a hash index and sorted runs

This replaces the part of `storage.md` about executors. `docs/internals/storage.md` describes the result.

## Problem

A profile of v0.1.0 put 32 of an executor's 81 µs per transaction in Pebble, against a budget of 25 µs for everything. Each
value was stored twice, as a version and inside its block record, and every encrypted reply was kept for good.

Unless stated, figures are from an otherwise idle 32-core AMD EPYC virtual machine, with `GOMAXPROCS=2`, files in the page
cache, and three runs that alternate with v0.1.0. The new code's nine benchmarks ran at once and the old code's two, so the
comparison with v0.1.0 disfavors the new code. All of these workloads wait mostly for memory.

## Result

`BenchmarkTransactionMix`, 1.5 million transactions on 10 million records, with merges and the generation of the workload:

| | CPU per transaction, µs | Bytes written per transaction |
|---|---|---|
| v0.1.0 | 20.3, 16.2, 15.7 | 1,530 to 1,548 |
| This store | 8.3, 7.5, 6.5 | 563, of which 260 are bundles that are deleted later |

On real processes, 581,176 transactions of the `one-company` mix and 100,000 reads on one shard added 392 MB of tables and blob
files to an executor of v0.1.0, and 200 MB of value log and index to this one, a ratio of 0.51 (one run each, without v0.1.0's
178 MB of write-ahead logs and this store's 16 MB of bundles). By their encoded size, outcomes are about half of what remains.
Converting that store of v0.1.0 took 6 s of CPU time.

A restart probably got slower, because a memtable of 32 MiB holds more transactions than Pebble's did and is rebuilt from the log.
After 380,000 transactions, a killed executor used 0.83 s of CPU time until it was ready, against 0.26 s for v0.1.0. With an
empty disk it used 9.0 s against 7.7 s. These are single runs on an overloaded machine.

A run of this length reaches only the first levels of merging. Each further level rewrites every index entry once more.

## Which index of recent versions

Both candidates are in `experiments/recentindex`. They share the genesis tables and keep values in a log. Pebble had every
advantage: no write-ahead log, no recovery, no locks, no checksum of values, a 256 MiB cache, and an in-memory filter that
is never rebuilt. Keys are random, and the workload also looks up each outcome.

| Value bytes | Hash index and runs, CPU µs per transaction | Pebble behind a filter | Hash index, µs per read of a past position | Pebble |
|---|---|---|---|---|
| 16 | 7.0, 6.3, 5.7 | 11.9, 12.2, 10.1 | 9.4 to 11.5 | 24.9 to 29.4 |
| 200 | 8.0, 6.7, 6.0 | 12.2, 12.0, 10.2 | 6.0 to 6.2 | 20.9 to 27.4 |
| 2,000 | 8.5, 7.5, 6.8 | 14.5, 14.1, 12.6 | 9.1 to 11.5 | 17.6 to 21.2 |

The hash index was chosen. It also runs in the simulator, since its merges are steps that the caller schedules, whereas Pebble
starts goroutines. State larger than memory was not compared. Scans were compared only with v0.1.0, whose Pebble held the values
inline. `BenchmarkFullPage`, in µs for one page that uses up its work:

| Page | v0.1.0 | This store |
|---|---|---|
| Scan of 4-byte values | 1,187 to 2,023 | 985 to 1,193 |
| Scan of 1 KiB values | 290 to 511 | 546 to 684 |
| Scan of a past position | 1,096 to 1,359 | 398 to 432 |
| History, one version per block | 1,755 to 2,687 | 1,860 to 2,627 |
| Feed, 100 transactions per block | 926 to 1,157 | 1,278 to 1,425 |
| Feed, one transaction per block | 257 to 531 | 773 to 955 |

The cost of writing each value once is a read of the log for each value over 24 bytes, which adds up to about 0.5 ms to a page.
When those values are not in the page cache it will be far more, and that was not measured.

## Other choices

| Question | Finding |
|---|---|
| `pread` or `mmap`? | Reading and checking 2 KiB of a cached 1 GiB file took 2.2 µs with `pread` and 1.5 with `mmap` (one run, busy machine). `pread` was chosen: a page fault blocks a thread without the Go scheduler knowing, and turns an I/O error into a signal |
| How large a memtable? | Wrong guess: that 8 MiB would win by fitting in the processor's cache. It cost 7.2 to 8.3 µs against 6.0 to 8.0 for 32 MiB |
| Where did the first version's time go? | To cache misses: three or four for each lookup, and one for each comparison of a sort. Storing a key beside its newest version, overlapping the misses of 32 keys, sorting 5 key bytes at a time as integers, and not sorting a key's versions again after a repeated position together took it from 12.3 to 9.6 µs (one simultaneous pair, busy machine; not measured separately) |
| How to keep outcomes' filters out of memory? | v0.1.0 tracked the highest key of each client, which reordered keys defeat. A second filter of key prefixes has no state, and needs no order |
| How to keep the record cache right? | It caches only what immutable tables say, tagged with the log offset that they cover. A write never touches it |
| One log, or one per collection? | One per collection, so that a checkpoint syncs only its own data, and damage costs only its own collection |
| Where do the salts of the state digest come from? | A stored salt per value would add 18 bytes to a 4-byte balance. One seed per block does the same, because erasing a value rewrites its record anyway |
| Could bundles stay in memory only? | No. A window of blocks can have gigabytes of replies |

## Damage

Wrong guess, twice: that Pebble's formats detect damage to synced data. It takes any invalid record in its manifest or newest
log for a torn write. The sequence number that v0.1.0 recorded beside the log missed this whenever a later manifest edit raised the
recovered number. Recording the synced length and checksum of each such file needs no knowledge of Pebble's formats, and works
before Pebble opens the store and deletes the tables that it no longer knows.

The first conversion from v0.1.0 had two faults that model-written reviews found. Three executors with the same damaged import all
discarded their whole store. After that was fixed, an executor kept a history that it had computed from wrong imported records.

## Serving a peer that recovers

The first budget paused for three times as long as each job took, up to 100 ms, with pages of 512 KiB. On 2-core machines at
45,000 tx/s over four shards, an executor that had been down for 16 s then needed 5.8 s for its first transfer, and copied only
about three to four times as fast as its cluster executed. The likely cause is that a job's time is mostly waiting. At a higher
load such a transfer might never have caught up. The budget is now a cost per byte and per record, which load can at most double.

## Not built

- **Dropping expired outcomes and read markers** in merges came later. See `outcome-expiry.md`.
- **Compression** of closed segments was measured and rejected. See `store-speed.md`.
- **Snapshots that the log fixes** came later. See `snapshots.md`.
