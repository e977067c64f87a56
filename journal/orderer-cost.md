# What an orderer costs per block and per transaction

**Problem.** After the redesign, the orderers of `pinegate` used 1.4 times the CPU time of version 0.1.0, and sent five times as many
attestation messages. Under high load, client signatures were 55 to 70% of an orderer's profile.

## Budget

At 400,000 tx/s, a 2-core orderer of the largest company sees about 430 blocks per second in 21 collections, and votes on a quarter of
them. Its cluster admits 28,000 tx/s. The cluster that votes on the collection `all` holds about 40,000 signatures per second. The
figures below are estimates from unit costs, not measurements.

| Work | Rate per second | Unit cost | Cores before | Cores now |
|---|---|---|---|---|
| Client signatures | 40,000, now 30,000 | 17 µs | 0.68 | 0.51 |
| Parsing, hashing, storing and answering transactions | 40,000 | 7 µs | 0.28 | 0.28 |
| Verifying and signing votes and attestations | 2,500 | 35 µs | 0.09 | 0.09 |
| Writes of attestations, and of blocks to followers | 970, now 540 | 250 µs | 0.24 | 0.13 |
| Writes of votes and proposals | 860 | 250 µs | 0.22 | 0.22 |
| Writes to filters | 1,200 | 250 µs | 0.30 | 0.30 |
| Writes of batches, receipts, acknowledgements and pings | 1,000 | 250 µs | 0.25 | 0.25 |
| Total | | | 2.06 | 1.78 |

The table assumes that no two collections share a write, and leaves out the kernel's cost per byte. Socket writes are half of
the total, so the block rate matters more than any check per block.

One run on 352 two-core VMs, after the changes below, gave these figures for 11 of the largest company's 16 orderers, as the median
and the highest. There is no such run from before them.

| Offered tx/s | Blocks/s | Socket writes/s | Cores of the process | Cores of the machine |
|---|---|---|---|---|
| 40,000 | 248 | 1,548 / 1,812 | 0.50 / 0.56 | 0.91 / 1.09 |
| 100,000 | 237 | 1,634 / 1,725 | 0.64 / 0.75 | 1.09 / 1.23 |
| 220,000 | 115 | 1,220 / 1,616 | 0.71 / 0.94 | 1.16 / 1.45 |

## Changes

The gains are counts that follow from the rules. Their CPU time was not measured separately.

| Change | Gain | Cost |
|---|---|---|
| For each batch, f orderers of a cluster do not verify the client signatures | A quarter of the verifications at f=1 | None for an origin or a leader, which still verify everything that they send |
| A voter sends its attestation to 2f peers instead of 3f | 1 of its 9 writes of attestations and blocks | With one voter down, two others each depend on one peer |
| From a shared interval of 16 ms, followers get the attestations with the block | 3 more of those 9 | One hop, and a follower notices a silent source only after 600 ms |

## Rejected

The lowest time per signature in 150 runs of the library, with expanded keys, on a busy machine:

| Batch size | 1 | 2 | 3 | 8 | 16 | 32 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|---|---|---|---|
| µs | 22.4 | 25.6 | 21.0 | 17.7 | 13.5 | 12.3 | 11.5 | 10.3 | 8.5 |

- **Larger batches across origins and collections** were the first guess. An origin's batch already has about 200 signatures at full
  load, so merging three would save a tenth, and would put them all on one core. Only the limit of a batch rose, from 256 to 1,024.
- **Caching decompressed keys** was already done.
- **Collecting votes until a quorum, and verifying them together.** A committee of one or two members needs 2 or 5 signatures, where a batch
  gains nothing or little, and the whole check would then follow the last vote. Votes were 4% of the profiles from the VMs.
- **Only f+1 verifying orderers** would halve the cost. A certificate would then need those particular orderers, or a timeout.
- **Trusting TLS for attestations.** An orderer stores them and passes them to filters, so one faulty voter could make it store an invalid proof.

## Not done

A follower first sees a shared batch after the commit, so its executors cannot prepare it during ordering. Sending proposed bodies to
followers would save those executors the wait for session keys, for about five more writes per block.
