# What an orderer writes to its disk

At the peak on 352 machines, an orderer wrote 9.6 MB/s while it received 2.2, in 385 small blocks a second.

## Where the bytes go

One orderer of one company, at 3,750 tx/s in 151 blocks a second, 15 s after its start. The figures are the sizes of its write calls for 6 s.

| File | MB/s | Content |
|---|---|---|
| `LOG-TAIL` | 2.9 | Copies of the bodies, the records and the votes, in whole pages |
| Pebble's write-ahead log | 2.4 | The same bytes again, whenever the tail is full |
| Segments | 2.1 | The bodies |
| Tables | 1.0 | Headers, certificates and attestations: about 1,000 bytes per block, or 0.15 MB/s |

We had taken this for a constant cost of each sync. **It grew with the orderer's age.** Copies of bodies and replaced votes fill most of a memtable, so a flush has about 1 MB.
That extends four ranges of keys for each collection, and every second flush rewrote a first level of up to 64 MiB.

## Compactions

`BenchmarkOrdererCompactions` writes the records of 15 collections. These are single runs of 0.6 to 1 million blocks, and give their last quarter.

| Flushes per compaction | First level, MiB | Smallest table, KiB | Writes of each byte |
|---|---|---|---|
| 2 (before) | 64 | 4,096 | 28 |
| 8 | 64 | 4,096 | 10.7 |
| 8 | 64 | 512 | 9.3 |
| 8 | 16 | 1,024 | 7.9 |
| 16 | 16 | 1,024 | 7.3 |
| 12 | 16 | 1,024 | 7.8 |
| **12** (chosen) | **8** | **512** | **6.8** |

Over 3 million blocks, which is two hours of that peak, the choice wrote each byte 6.7 times, in 953 tables. The earlier setting had 24.8 over 1 million. Reading a random header took 32 µs instead of 23.
A day was not run; it adds one level.

Real processes confirm it: three companies with f=1, g=h=0 and six collections shared four cores, once with each setting. The orderer received 1.0 to 1.1 MB/s, with 835 tx/s in 154 to 165 blocks a second.

| MB/s written | First 100 s | Second | Third |
|---|---|---|---|
| Before | 4.9 | 7.9 | 8.6 |
| After | 4.2 | 4.7 | 4.7 |

That is 0.55 times after five minutes. At that point the database had 58 MB, so its first level had not yet reached the size at which the earlier setting was worst.

## Value blocks

Pebble moves a key's older versions to separate blocks, which it buffers until their table is complete. Headers are versions of one key, so that buffer grew with the log, to 16 MiB.
The tables now have no such blocks. The keys are then spread over more blocks, which miss the cache. In `BenchmarkOrdererCompactions` on a busy machine, twice each, a random header took 48 and 49 µs before,
82 and 95 after, 71 and 82 with blocks of 4 KiB instead of 32, and **67 and 76 with 8 KiB** (chosen). The writes did not change.

## Stored bytes

| Transaction | Keys and values | Orderer | Executor |
|---|---|---|---|
| A transfer, at 1,000 tx/s with f=0 | About 40 | 590 | 277 |
| Two puts of 100 bytes, the same | 230 | 790 | 451 |
| Ten inserts of 200 bytes, at 5,000 tx/s with f=1 | 2,300 | 3,139 | 3,340 to 3,420 |

The manual's formulas had been up to 30% too low for transactions with many writes.

## Not built

| Option | Why not |
|---|---|
| Keep a whole write-ahead log in two tails of 16 MiB, and never write the log itself | It would save a further quarter. Backups, purges and the recovery of votes all rely on the log, and each start would write 32 MiB |
| Write small bodies only to their segment | A vote would wait for two syncs again |
| Write sectors instead of pages to the tail | The measured disks have physical sectors of 4 KiB |
| Compress the tables | Deflate saved 21% of them, which is 1 to 7% of the store. The rest is hashes and signatures |
| Send a certification once per session | It is about half of a small submission. Executors would need replicated state to verify the later submissions, and a retry would depend on that |

The stored bytes per transaction are therefore unchanged.
