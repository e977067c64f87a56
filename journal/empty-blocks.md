# What a block costs a shard that it does not concern

**Problem.** Every block goes to all 11 nodes of every shard of every member. In v0.2.0 that took about 20 ms of CPU time per cluster, even for an empty section.

**Measurement.** `experiments/manycollections/empty-blocks.json` orders about 25 blocks per second, each with about one transaction of one company on one shard.
This is one run on four cores of a busy machine, in ms of CPU time per block and cluster. The shard with the transactions also had the seat.

| Cluster | Orderers | Filters | Executors | Total |
|---|---|---|---|---|
| Votes, executes and replies | 11.5 | 6.6 | 3.3 | 21.5 |
| Votes and executes | 10.5 | 2.4 | 1.9 | 14.8 |
| Gets an empty section | 2.2 | 1.7 | 1.1 | 5.0 |

**Not built.** The plan was that an envelope names its shards, and that other shards get the headers in runs under one attestation.

- Withholding them from the firewall saves at most 2.8 of the 5 ms. The followers need every header promptly, to announce it for reads.
- In `pinegate` and `one-company`, nearly every block of a busy collection concerns every shard. The 46 small collections span two or three of four shards, so by
  estimate a shard could skip at most 38% of their blocks, and 14% of those with two transactions.
- A withheld run executes just before the block that needs it. The release deadlines follow the slowest 1% of blocks, so that delay would lengthen every reply.

It would pay for a hub with many shards and many slow collections of single-shard transactions.

[With eight busy shards](shard-scaling.md), skipping other shards' transactions within a block would not pay either.
