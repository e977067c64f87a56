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

## Wrong guesses

- A scan stayed at 41,000 records a second, and we blamed the order of the requests. Sending the page with the split keys first gained nothing by itself. That page was full, while the SDK reserved the size of the
  smaller ranges before it, so it took a second round trip. Reserving a full page gave 58,000.
- With several shards, a round waited for a new page of each shard that had caught up, which would have held the busy one to a page per round trip.
- A round canceled its page when its own context ended. If the deadline had not reached the page's context yet, the caller got `context canceled`. The promise check found that in 39 of 14,557 queries.
