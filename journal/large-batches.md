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

**The aim of under 26 is missed.** A value has 22 receivers, but the staged form, with every key and a digest of each value, is about 6% of the bytes and has 88. One copy for each is therefore already about 26.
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
