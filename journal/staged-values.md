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
