# Reading several pages per round trip

A reader got one page of 256 KiB per shard and round trip. Behind 100 ms, a feed delivered 7,000 records a second, so it fell behind writers on the same link.

## Options

| Option | Verdict |
|---|---|
| Pages of up to 2 MiB | Rejected on paper. The rate would still depend on the round trip, and writers wait for the pages of their block: [pages of 512 KiB](queries.md#size-of-a-page-and-of-a-blocks-budget) had already slowed them |
| Request all ranges at once | Rejected on paper. They would land in one block, share its work, and cut each other short |
| **Ranges of one page, 10 ms apart** (chosen) | A feed needs no new format for it, since a query can already end at a position |
| For a scan, guess split keys by interpolation | Rejected on paper. It fails for structured keys |
| For a scan, end a range after a number of rows | A purge between two pages changes the count, so the ranges would overlap |
| **For a scan, an end key, and split keys from the executor** (chosen) | It needs format 5. An earlier format returns no split keys, so the client needs no check |

A block's query budget also grows with its size, for collections with ten large blocks a second. That was not measured.

## Figures

`experiments/largestate/readers.py` inserts 30,000 records of 200 bytes a second into one shard with f=g=h=0, and puts the reader behind a round trip of 100 ms. The nodes, the writers,
the reader and the proxy shared four cores of a busy machine. The writers have no delay, and alone had a p99 of 29.5, 29.8 and 27.7 ms. A single figure is one run.

| Reader | Before, records/s | After | Writers' p99 after, ms |
|---|---|---|---|
| `cordon watch` | 7,000 | 29,900 in all three runs | 34.4, 32.0 and 37.3, which is 1.07 to 1.35 times the run before. One run on a busier machine had 98 |
| The gateway's feed | 6,900 | 29,900 | 39.5 |
| The SQLite mirror, following | Not measured | 30,600 | 81 |
| `cordon scan`, as fast as it can | 8,100 | 59,700 | 55 |
| The mirror's snapshot | 8,200 | 53,400 | 62 |

The aim was 1.25 times the writers' p99. The feed met it in two runs of three. The other readers missed it, and this setting cannot tell how much of that is their own use of the four cores.
While a test suite shared those cores, the mirror reached only 7,800 and 14,600 records a second.

## On separate machines

[The machines](large-state-trial.md#readers) ran a whole cluster with f=g=h=1. The writes were inserts, but overwrites in most phases with a feed. A phase lasted 8 to 25 s, and the ratio is to the mean p99 of the nearest phases without a reader, before and after.
Those had a p99 of 56 to 119 ms, since the filters' delay follows the latest stall for tens of seconds. **A single ratio is therefore uncertain by about 0.3.** The histories passed their check.

| Reader | Records/s | Writers' p99, as a ratio |
|---|---|---|
| Feed, ranges 10 ms apart | It kept up | 1.44, 1.15, 1.30, 0.96 |
| **Feed, ranges spread over the round trip** (chosen) | It kept up | 1.75, 1.10, 0.71, 1.40 |
| Feed, spread ranges of a third of the size | It kept up in two of three phases | 2.43, 1.13, 0.72 |
| The gateway's feed | 28,000, and with the spread it kept up twice | 1.42; with the spread 0.92 and 0.84 |
| Scan | 37,300 | 1.09 |
| Export | Unknown. Its 8.8 MB/s were small balances, which we took for 26,600 documents | 1.14 |
| The mirror's snapshot | 41,400 | 1.07 |
| The SQLite mirror, following | 24,200, 23,700 and 21,300 | 1.08, 0.73, 1.18 |

The median of the 11 phases with a feed at the final or the earlier page size is 1.15. The runs cannot tell the spread from its absence. It stays because it bounds the pages of one block, at the price of up to a round trip of lag.

### The SQLite mirror

Each random key changes a page of two indexes, which SQLite writes to its log and then to its file. `BenchmarkRandomInserts` commits 800,000 such records. These are single runs.

| Change | Records/s | Machine |
|---|---|---|
| Batches of 4 MiB | 22,800 | The reader's |
| Batches that grow to 16 MiB while the database is behind | 37,500 | |
| And a cache of 256 MiB, and a log of 512 | 46,200 | |
| The same with a log of 256 MiB, as in the last two phases above | 36,600 | Four cores of a busy one |
| And rows in key order, with the statement journal in memory | 51,700 | |

`INSERT OR FAIL` avoids that journal and gave 57,800, but would also override the conflict clauses in users' triggers.
With every change, a mirror on the busy machine kept up with 30,000 inserts a second for 30 s with its file in memory, and took 23,400 on the shared disk, whose syncs it awaited. That build did not run on separate machines.

### Larger batches, and PostgreSQL

The runs above ended at 800,000 records. The rate falls as the indexes grow, since a batch then changes more of their pages. These are single runs of `BenchmarkRandomInserts` on four cores and the disk of a machine with a load of 25 to 100.
PostgreSQL 15 had its default settings.

| Records/s in each million | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| SQLite, batches of 16 MiB | 57,000 | 39,000 | 23,000 | | | | | |
| **SQLite, up to 128 MiB** (chosen) | 135,000 | 69,000 | 55,000 | 48,000 | 62,000 | 30,000 | 21,000 | 15,000 |
| PostgreSQL, 16 MiB in statements of 256 rows | 34,000 | 31,000 | 28,000 | | | | | |
| **PostgreSQL, up to 128 MiB in arrays** (chosen) | 90,000 | 54,000 | 46,000 | 41,000 | 63,000 | 40,000 | 33,000 | 31,000 |

The size of the batches and the form of the statements were not varied separately. Before, PostgreSQL's backend was idle for about 40% of the time, while the driver encoded parameters. The arguments of a statement now exist only while it runs,
and SQLite's cache has 64 MiB, so the benchmark's peak of 490 MB is no higher than that of the earlier mirror. SQLite's ninth and tenth million took 28,000 and 8,000 a second, the last under a profiler and a load of 100.

**The limit is the B-tree.** Once the indexes have many more pages than a batch has rows, each record reads two pages and writes them twice: 480 MB/s at 30,000 records a second. The run of 10 million wrote 4.4 kB for each of its first 8 million.

| Option | Why not |
|---|---|
| Order the history's index by position | It halves the random writes, but a purge and a query for a key's versions would read the whole table |
| Batches of 256 MiB | They double the size that keeps up, and the memory of a mirror that is behind |
| Pages of 16 KiB | Fewer system calls for a small database, and four times the bytes for a large one |

## Alternating runs on a quiet machine

`readers.py` ran three clusters with f=g=h=1 on a 32-core AMD EPYC virtual machine, with their files in memory. Each had seven cores for its nodes and writers, of which it used 4.8 without a reader, and three for the reader.
Runs of 42 s without and with a reader alternated.

| Reader | Records/s | Writers' p99 without, ms | With |
|---|---|---|---|
| Feed | 29,900 to 30,000 | 215, 45, 39 | 98, 68, 73 |
| SQLite mirror | 28,700 to 29,200 | 101, 38, 38 | 102, 75, 79 |
| Scan | 39,900 to 46,500 | 149, 42, 41 | 119, 85, 88 |

A mirror's count lacks its uncommitted batch. The first pair had a busy host. **The other two miss the aim, with ratios of 1.5 to 2.2.** The median rose as much as the p99, from 32 to between 56 and 69 ms.
These runs precede the filters' current policy.

On four cores of a busy machine with f=g=h=0, single runs of 20 s gave 31,800 records a second for a following PostgreSQL mirror, 51,800 for an export and 55,900 for a scan.

## Where the writers' extra time goes

**A block with a page takes longer at the executor, and the filters' delay then holds every block as long as the slowest of those.** A quarter of the blocks carry a page of the feed.

`readers.py none watch --stages --faults 0 --duration-s 10` ran the nodes, the writers and the reader on three cores of a shared Xeon virtual machine with a load of 25 to 80.
The four settings alternated, three times. Figures are in ms, and every feed read 29,700 to 30,000 records a second.

| | No reader | Feed | Feed, without the sort | Also pages of 64 KiB |
|---|---|---|---|---|
| Writers, p50 | 13.8, 13.4, 14.3 | 22.9, 25.5, 32.4 | 24.7, 21.2, 22.6 | 22.0, 20.1, 24.0 |
| Writers, p99 | 26.5, 22.4, 36.6 | 36.9, 42.6, 56.0 | 47.3, 33.3, 42.6 | 37.9, 41.4, 52.0 |
| Batching plus ordering, p50 | 5.2, 5.2, 5.1 | 5.7, 6.2, 6.8 | 6.2, 5.8, 5.7 | 6.2, 6.4, 6.3 |
| `executor/signing` of a block with a page, p50 | | 3.0, 3.5, 4.0 | 2.1, 2.0, 2.1 | 1.0, 1.0, 1.0 |
| `executor/total`, p99 | 2.1, 2.0, 2.7 | 10.8, 11.8, 17.4 | 13.6, 8.3, 10.7 | 8.3, 11.5, 14.2 |
| `filter/certification`, p50 | 1.5, 1.4, 1.4 | 1.9, 2.3, 3.4 | 2.2, 1.9, 2.2 | 3.0, 3.0, 3.2 |
| `filter/deadline`, p50 | 3.6, 3.0, 4.0 | 12.7, 14.3, 16.1 | 12.0, 10.7, 10.7 | 9.5, 8.5, 12.7 |
| From that deadline to the replies' departure, difference of p50s | 1.9, 2.4, 1.8 | 1.8, 1.9, 5.7 | 2.5, 1.8, 2.3 | 2.7, 2.1, 2.2 |

The deadline explains 9, 11 and 12 ms of the median's rise by 9, 12 and 18 ms, while the typical block is certified only 0.4 to 2 ms later. Ordering adds 1 to 2 ms.
Pages ahead of receipts add nothing on loopback in two runs of three; a slow link was not measured.
The executor's p99 is about three times a typical page's time. These runs cannot tell how much of that is the wait for one of the three cores.

A page costs the executor about 3.3 ms of CPU time, in three profiles of 19 s: 1.6 ms to sort the memtable, 0.8 to read the blocks, and 1.0 to hash, encrypt and encode.

| Option | Result |
|---|---|
| Keep the keys of the block summaries in a list of their own, so that a feed sorts nothing | Answering the pages of 19 s took 0.55 to 0.67 s of CPU time instead of 1.8 to 2.0. On these three cores the writers' gain is within the spread of the runs, and a scan still has to sort. Not yet in the product |
| Also a `PageWork` of 64 KiB, with four times the ranges, 2 ms apart | Nearly every block has a page, and the tail stays. It changes the pages, and so needs a format rule. Rejected |
| Release a page apart from its block's receipts | Not built. It would take the page off the writers' path, but needs a second stream of releases with its own deadlines |

### With idle cores

The same experiment with f=g=h=1 had 28 cores of a quiet AMD EPYC virtual machine for the nodes and the writers, and four for the reader. Its files were in memory, and the two builds alternated.

| ms | No reader | Feed | Feed, without the sort |
|---|---|---|---|
| Writers, p50 | 27.2, 24.9 | 37.9, 35.0, 34.6 | 34.3, 35.3, 35.2 |
| Writers, p99 | 50.6, 29.7 | 44.1, 44.4, 45.6 | 41.7, 41.3, 42.7 |
| `executor/shard_section`, p99 | 3.2, 3.1 | 5.9, 5.8, 5.4 | 6.0, 6.7, 5.5 |
| `executor/signing` of a block with a page, p50 | | 3.1, 3.1, 3.2 | 2.0, 2.1, 2.0 |
| `executor/total`, p99 | 3.5, 3.1 | 10.6, 10.1, 10.3 | 8.3, 9.8, 8.4 |
| Inner row's certification, p50 | 2.7, 2.9 | 3.1, 3.1, 3.0 | 3.1, 3.0, 2.9 |
| Inner row's deadline, p50 | 7.1, 6.4 | 17.0, 14.3, 15.1 | 13.5, 15.1, 15.1 |
| Outer row's deadline, p50 | 13.5, 12.7 | 25.5, 22.7, 21.4 | 22.7, 21.4, 22.7 |

The writers lose the same 10 ms, so a shortage of cores is not the cause. Against the better run without a reader, the p99's ratio is 1.5, and 1.4 without the sort; in the other, the deadlines had risen for a while.
The tail of the shard section also doubles, which a page's own work does not explain. We suspect the garbage collection of the pages' buffers, and have not measured it.

## Wrong guesses

- A scan stayed at 41,000 records a second, and we blamed the order of the requests. Sending the page with the split keys first gained nothing by itself. That page was full, while the SDK reserved the size of the
  smaller ranges before it, so it took a second round trip. Reserving a full page gave 58,000.
- With several shards, a round waited for a new page of each shard that had caught up, which would have held the busy one to a page per round trip.
- A round canceled its page when its own context ended. If the deadline had not reached the page's context yet, the caller got `context canceled`. The promise check found that in 39 of 14,557 queries.
