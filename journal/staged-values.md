# Large values are staged on their shards

**Problem.** A pallet is 128 puts of 1,000 bytes over four shards. Two companies on 32 cores saturated at about 1,500 transactions per second, of which a tenth were pallets.
A cross section goes whole to every shard, so each byte had these copies in each company.

| For one byte of a shared collection, with four shards | Before | Staged |
|---|---|---|
| Orderers' disks | 16 | 7, since the voting cluster holds every section |
| Links inside firewalls | 48 | 12 |
| Executors that derive its session, decrypt it and hash it three times | 12 | 3 |
| Executors' disks | 3 | 6 |

In `BenchmarkBlock`, sessions took 42% of an executor's time for pallets, and hashing 22%.

**Options.**

- *One submission with a separately encrypted part for each shard.* It saves the sessions, but every link and orderer still carries all parts. Not built.
- *Larger sessions.* The 16 KiB bound what one leaked key discloses, so they stay.
- *Two rounds* (chosen). The client sends each shard its values as a single-shard transaction, and then the transaction with only their digests. Orderers and filters need no change.

**Safety.**

- A shard stores values under a hash of the client's name, the idempotency key and the values' digests, which it computes itself. The staged form declares the same keys,
  so its verdict depends only on whether those records exist, which the shards exchange. If one is missing, nothing executes, and the client sends the complete transaction.
- Only the owning shard needs a value, unless another transaction of the section reads its key. The plan shows that, and the part is then exchanged whole. No operation
  of the transaction itself may read a staged value. Write budgets omit those values, and the plan bounds them to 16 MiB per section.
- Both forms have the same keys, and so check the same outcome records. The staged form is a function of the complete encoding. A complete retry therefore recognizes
  its outcome, and a proof discloses the complete transaction. A staged retry cannot recognize the outcome of the complete one, so it is never refused for a reused key.

**Costs.** A staged transaction takes two round trips, so only those with 32 KiB of values are staged. Executors keep both copies in their history. Each part takes a position.
Shards wait for each other's values, which a transaction of plain puts did not need. A call's arguments are never staged, since every executing shard needs them.
The 16 MiB of a section go to its first transactions, so a faulty client can make the others send complete ones.

An independent model-written review found no divergence. It asked for the tests with one shard, and with a shard that lags past the values' expiry.

**Sessions of replies.** Every shard of every member also derived a session for each 16 KiB that a read had reserved. Now only the replying cluster does.

**Result.** `pallets` with two companies and four shards on one 32-core machine, with a tenth of the records and 45% of the duration, in three alternating runs.
The host withheld up to a quarter of the CPU time in the first ones. Neither target, 0.5 s at 2,000 tx/s and 2 s at 4,000, is met.

| | Without staging | With it |
|---|---|---|
| Completed of 2,000 tx/s | 1,449; 1,369; 1,612 | 1,602; 1,798; 1,855 |
| Their cross-cluster median, s | 1.9; 1.3; 1.0 | 1.0; 0.41; 0.36 |
| Their cross-cluster p99, s | 30; 15; 16 | 15; 2.5; 1.1 |
| Cross-cluster p99 at 4,000 tx/s, s | 31; 23; 18 | 23; 13; 12 |
| CPU time of a whole run, s | 931; 821; 782 | 756; 679; 624 |

We had expected a third of the CPU time. At 400 tx/s, where blocks cost nearly everything, the nodes already use 17 cores. In these runs the SDK sent the complete transaction
after 10 s, which adds load to an overloaded shard. It now does so only if the shard is silent.

## What limits `pallets`

**Two errors of measurement came first.** The generator offered all arrivals from one goroutine, although encoding and hashing a pallet takes about 1.4 ms. At the peak even small puts were
sent 11 s late. And a tenth of the records makes a read meet a staged key of its block ten times as often, after which that whole part is exchanged. With several goroutines and all records,
one run on a quiet 32-core machine at 60% of the duration gave the first column. The two changes were not separated.

| | Default | An overloaded orderer admits 2 MiB instead of 256 KiB |
|---|---|---|
| Local and cross-cluster p99 at 2,000 tx/s, ms | 305, 654 | 304, 649 |
| Completed of 4,000 tx/s | 3,033 | 2,970 |
| Their local and cross-cluster p99, s | 4.8, 17.6 | 1.2, 23.0 |

Both targets are still missed. We had guessed that admission starved the pipeline, since the SDK's windows sat at the orderers' minimum share. The larger share only moved the queue into ordering, and was discarded.

- **At 2,000 tx/s the release deadline dominates.** An executor took 28 ms at the median and 145 at the p99, and the firewall 174 and 188. A pallet passes it twice.
- **At 4,000 tx/s** the nodes and the generator used 25.5 cores, and an orderer's sync had a p99 of 176 ms. Each byte is written 26 times to the machine's one disk, so that rate needs 1.3 GB/s.
  We did not measure the disk's limit.
- **The CPU profile is flat.** Over all processes, with only the shared collection on four cores: system calls 17.5%, allocation 11.5%, Curve25519 10.5%, copying 10.4%, SHA-256 9.6%, AES 6.3%, garbage collection 5.4%.
  No single caller has 3%. An executor hashes a staged byte about six times, each for under 1%.

**Not built.** Each inner filter and executor receives every body from both outer neighbors; one source would save an estimated tenth of the CPU time. Sending the staged form as soon as its parts are
*ordered* would save one deadline, but needs a new message from the origin.
