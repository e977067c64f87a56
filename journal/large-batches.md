# One copy of a large batch in the firewall

**Problem.** With [staged values](staged-values.md) and four shards, the nodes of two companies received 49 bytes for each submitted one. Every filter sent every batch to each inner neighbor,
and a filter of row 0 got blocks of up to 64 KiB from all orderers.

**Choice.** [One fixed filter](../docs/internals/firewall.md#rules) sends a node the batches whose submissions average 4 KiB or more. The others omit them until the node needs a repetition. The senders decide alone, and receivers of
the previous release already ask for a repetition, so no message changed.

| Option | Why not |
|---|---|
| Inner nodes select one source, as row 0 does | A slow source would also delay the small batches, and a filter that sends headers first and no bodies would keep winning the selection |
| Every repetition makes the other filter a sender for 250 ms | On a loaded machine single late copies are common. Now only two in a row count |
| A limit of 16 KiB | It misses the 7 KB of a staged transaction, which go to every shard |
| Every batch of 4 KiB, whatever its submissions | Ordinary load has such batches. In [the model](full-size-model.md) at 40,000 tx/s, a private transaction took 81 / 181 ms instead of 78 / 164, and with a stalling filter in each cluster 107 / 202 instead of 101 / 195, in one run each |

## Received bytes

Two companies with four shards got only transactions of 128 puts of 1,000 bytes. A cell is what all nodes received for each byte that clients submitted, in three alternating runs.

| Machine and rate | v0.4.0 | With lanes and this change |
|---|---|---|
| 32 quiet cores, 100 tx/s | 44.2, 46.4, 46.5 | 26.6, 26.6, 26.7 |
| Its median latency, ms | 1,012, 112, 111 | 116, 125, 118 |
| Four saturated cores, 20 tx/s | 49.6, 50.3, 50.0 | 30.8, 30.4, 31.3 |

**The aim of under 26 was missed.** A value has 22 receivers, but the staged form, with every key and a digest of each value, is about 6% of the bytes and has 88. One copy for each is therefore already about 26.
One digest for each shard would save an estimated 2.5, but outcomes and proofs depend on today's form. The saturated machine has more repetitions, and more headers for each byte.

## `pallets`

These are three alternating runs on 32 quiet cores, at half of the duration, with lanes in both. They used the limit of 4 KiB for every batch. The host withheld CPU time from the first run.

| | Before | After |
|---|---|---|
| Cross-cluster p99 at 2,000 tx/s, ms | 8,720, 495, 513 | 564, 505, 416 |
| Cores of the filters at that rate | 7.2, 5.7, 5.6 | 5.5, 5.2, 5.2 |
| Completed of 4,000 tx/s | 2,713, 2,707, 3,464 | 2,646, 3,178, 3,542 |
| Their cross-cluster p99, s | 16.2, 9.9, 7.3 | 11.4, 7.5, 6.9 |

**The p99 of 500 ms holds in one run of three, and that of 2 s at the peak in none.** At 2,000 tx/s the machine already uses 26 cores, of which the executors take 10. Session keys are 40% of their time in `BenchmarkBlock`,
and SHA-256 is 25%. The best peak used 29 cores. The others used fewer and had commit gaps of a second, probably from the disk: each byte is written 20 times, which is over 1 GB/s. We did not measure the disk's limit.

Later, the final rule and v0.4.0 ran the whole 10 s at 2,000 tx/s, while the host withheld about one core in twenty. The cross-cluster p99 was 1,102, 856 and 945 ms, against 7,194, 5,539 and 3,635. Every history passed.

## One digest for each shard

In format 5 the staged form has [one digest for each shard](../docs/internals/execution.md#large-values-on-several-shards), which halves it. The digest under which a shard stores its values also covers their lengths, since the other shards count those.
The form states the shard count, or a client could prove values that it has swapped between two shards. Parsing a staged value had also copied it four times, as the unknown field of other messages.

At 100 pallets a second on 32 quiet cores, the nodes received **24.7 bytes** for each submitted one in three runs, at a median of 101 to 107 ms. The price is that a verifier of v0.4.0 refuses the proof of such a request.
A cross section now also takes 16 MiB of staged values for each shard, instead of in all. No client had to send a complete transaction in the three later runs below. We did not count that before.

## What stands in the way of `pallets`

**Both targets are still missed on a disk.** These are all runs of the whole workload on 32 cores with the [limits per shard](limits-per-shard.md), on two virtual machines. The first three histories were checked, and passed.
Two further runs on a machine whose host withheld four cores were no better.

| Run | Seconds that the cores waited for the host | Cross-cluster p99 at 2,000 tx/s, ms | Completed of 4,000 tx/s |
|---|---|---|---|
| The first on a new machine | 9 in these three | 3,232 | 2,922 |
| A later one | | 879 | 2,398 |
| With the files in memory | | 324 | 3,302 |
| The first on a new machine | 318 in the series of these three | 18,979 | 3,165 |
| A later one | | 1,433 | 3,151 |
| With the files in memory | | 661 | 3,352 |

Every peak had a p99 of over 14 s, or dropped arrivals.

- **Memory that is touched for the first time.** In a machine's first run, the kernel took 40 to 56% of the CPU time at 2,000 tx/s, against 20% later. The 88 heaps then grow to 24 GB, at 380,000 page faults a second.
- **The disk.** The peak writes about 1.2 GB/s. The disk took 1.55 GB/s from 32 synchronous writers for 10 s. Late in each peak it fell to about 0.5, while the cores waited for it 25 to 60% of the time.
- **CPU time.** Without a disk, the peak used 97% of the cores. By unit costs the limit is about 10 cores: 3.7 for 34,000 session keys a second, 2.7 to move and hash 1.3 GB/s, and the rest for signatures, execution and writes.

| Share of each tier's CPU time at 2,900 tx/s, before these changes | Cores | Largest parts, in % |
|---|---|---|
| Executors | 9.9 | Session keys 29, SHA-256 14, storage 11, allocation 10, parsing 10, planning 9 |
| Orderers | 5.4 | Sending 19, signatures 14, receiving 12, the batch log 10, SHA-256 9 |
| Filters | 2.9 | Sending 24, receiving 22, pairings 16, SHA-256 11 |

| Option | Why not |
|---|---|
| An executor writes a staged value once | A quarter less disk traffic, but the value log is the block record. A reference into an earlier block would affect bases, salvage, state transfer and erasure, and CPU time would still limit the peak |
| No heap ballast | It halved the resident memory, and cost the executors 0.6 cores. In one pair of runs the p99 at 2,000 tx/s was the same |
| Exchange only the staged values that a section reads, instead of their whole part | At most 14% of the bytes, by calculation for a full section |
