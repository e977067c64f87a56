# Executor speed

With 352 processes on 32 cores and `pinegate` at 10,000 tx/s, the executors used 6.5 cores: client signatures 1.38, Pebble
reads 1.14, share signing 0.98, their own code 0.71, HPKE 0.66, attestations 0.56, opening submissions 0.38, Pebble writes
0.29, garbage collection 0.27 and replies 0.15. The changes below were measured in benchmarks, not in that setting.

## Method

`go test -run '^$' -bench 'Block/transactions=50$' -benchtime 2000x -cpu 1 ./internal/executor`, and likewise 8,000 blocks
of 1 and 150 blocks of 1,000. One worker runs the private mix of `pinegate` from 250 clients on 2 million records in
Pebble, with one shard, one dependency and strictly ascending idempotency keys. Figures are the process's CPU time in three
alternating runs, on a shared AMD EPYC virtual machine at a load average of 40 to 285. Identical code differs by up to 25%
between runs, so differences at 1 transaction are noise.

## Gains

Microseconds per block. Each row adds one change to the row above.

| Change | 1 transaction | 50 | 1,000 |
|---|---|---|---|
| Before | 726 / 686 / 571 | 4,156 / 3,817 / 4,130 | 52,200 / 46,600 / 47,400 |
| Cache of newest versions | 698 / 621 / 598 | 4,171 / 3,679 / 4,411 | 47,200 / 43,600 / 45,600 |
| Watermark of each client's outcome keys | 667 / 628 / 653 | 3,853 / 3,153 / 4,258 | 46,200 / 43,300 / 43,400 |
| No load of a key that is only overwritten | 671 / 618 / 622 | 3,673 / 2,851 / 3,678 | 42,000 / 42,400 / 42,800 |

Together they save 11-25% at 50 and 9-19% at 1,000. The serial stage at 1,000 fell from 24-28 ms to 18-19 ms.

- **Cache** (`records/cache.go`): 4-9% at 1,000, nothing at 50. Wrong guess: hot keys were expected to dominate reads, but
  Pebble probably finds them in the memtable. It stays because prefetched values wait in it. It caches the newest *stored*
  version, which may be past the progress record, so a write never adds a key: it only updates one that was read.
- **Watermark** (`records/series.go`): 3-14% at 50, 1-5% at 1,000. It is per client, because clocks differ and one client's
  arbitrary keys must not slow the others. A Bloom filter would have to be persisted or rebuilt from all history; a
  watermark is rebuilt by one scan, at a client's first write after a restart. Random keys gain nothing.
- **Overwritten keys**: 5-14% at 50, 1-9% at 1,000. Such a key also takes no load budget beyond the fixed charge. The cross
  section still loads them, since its exchange and repeat requests would need the same flag.
- **One credential cache per executor**: preparing a client's first transaction in a further collection costs 82 / 66 / 76
  instead of 111 / 117 / 91.
- **Continuous log writeback**: the serial stage of a checkpoint block of 250 transactions takes a median of 10.1 / 10.8 /
  7.6 ms instead of 14.4 / 15.5 / 14.9 (both with blob files). Moving the sync off the serial stage would not shorten
  any reply's wait, because releases are ordered and the checkpoint's must follow the sync.
- **Prefetch during preparation** saves no CPU; it allocates 5% more. It lets four blocks wait for the disk at once. Its
  gain on a state larger than memory is not measured, nor is that of executing a block in its preparation job when its
  dependencies are already reached.

`BenchmarkBacklog`, since removed, at 50 transactions keeps 1.78 / 1.40 / 1.71 of two cores busy, and is 1.59 / 1.17 / 1.57 times as fast
as on one, while other jobs competed for the cores. It runs the worker's stages, not the event loop.

## Roofline

From the unit costs in `cryptography.md` and `storage.md`, in microseconds.

| | Floor | Measured |
|---|---|---|
| Per block | 400: share 330, two attestations 66 | about 600 |
| Per transaction | 26: signature 15, two versions written and compacted 6, half an uncached read 3, hashes and AES 2 | 42; 49-55 over 800,000 transactions |
| Per client and collection, every 10 minutes | 40: key agreement | not measured alone |

Two cores therefore execute at most about 35,000 individually signed transactions per second, before networking. A profile
at 1,000 per block: signatures 31%, compactions and flushes 16%, reads 12%, storing the record 12%, executing and
replying 10%, opening 9%, garbage collection 4%. The next large gains are fewer blocks and several transactions per signature.

## What failed, or was not built

| Idea | Result |
|---|---|
| Blob files for values from 2 KiB, which keeps block records out of compactions | 54.8 / 50.5 / 49.3 per transaction against 53.2 / 51.0 / 48.9, over 500,000. Adopted later: see `pacing.md` |
| Memtables of 64 MiB | 4% better over 500,000 transactions, then 3-5% worse over 800,000, with longer checkpoints |
| Hash to the curve with gnark-crypto | Estimated 55 per block, 2% of the total above. Avoiding circl's subgroup check takes an unsafe cast into its point type |
| Attestations in the clients' batch | Estimated 30 per block, but the executor would decrypt blocks that it has not verified |
| Share signing off the serial stage | Dismissed because it saves no CPU. That was wrong: see `executor-pipeline.md` |
| Outcome records without the dependency vector | Adopted later, with the vector in an entry of its own |
| Pooling the write batch | 14% of the allocated bytes, estimated at 1% of the time. Adopted later |
| Cheaper HPKE | It is one X25519 multiplication; circl already caches the public key |

The SDK takes about 30 per transaction in `BenchmarkIdentities`: signing 11, the rest of sealing and sending 6, opening
the receipt 4.5, bundle signatures 3.5 and encoding 2.5. It was left unchanged.

## The profile in format 3

The aim was half the CPU time per transaction. It was not reached: the profile is flat. With `perf` on one shard at 45,000 tx/s in packed submissions, an executor took 14 µs per transaction.

| Part | Share | Largest item in it |
|---|---|---|
| Sealing replies and building the bundle | 15% | About 18 SHA-256 blocks per reply |
| Planning and executing | 14% | Loading, 4.5% |
| Snapshots | 11% | Reading scattered values, 5% |
| Storing a block; merges; prefetching | 10% each | Hashing, 4%; sorting keys, 4%; reading tables, 3% |
| Opening submissions; sessions | 9%; 8% | Parsing, 5%; the multiplication, 3% |
| Sockets; garbage collection | 7%; 4% | |

In a block of a few transactions, the signature share is 22%, thread handoffs are 17%, sockets 11% and the attestations 6%.

- **Parsing a call** tokenized its arguments to find their canonical form, and allocated a second message for its unbound digest. A scan for the bytes that can differ, and a pooled encoder,
  took `BenchmarkBlock` for calls from 24.5 and 23.7 to 23.0 and 21.6 µs per transaction, in simultaneous pairs. Allocations fell by 21%.
- **Several goroutines seal the replies** of a block with at least 384. That saves no CPU time, and its effect on latency was not measured alone.
- **Not built:** one source of batches instead of both filters (about 2% here, and a round trip whenever that filter fails); an HPKE key schedule without the library
  (1%); memory-mapped reads (up to 7%, but a page fault cannot overlap other reads, and an I/O error becomes a signal).
