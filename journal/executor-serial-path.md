# An executor's serial path, its handoffs and its CPU time

## Problem

At 110,000 tx/s on 2-core VMs, executors used 1.1 cores and still had a queue. Blocks came every 31 ms, and the medians of the
shard section (12 ms), the exchange (12) and the cross section with its file write (6) filled that interval. The exchange makes
this path a barrier across all shards. The executors also used 0.52 of v0.1.0's CPU time per transaction and 0.92 per block,
against targets of 0.3 and 0.55.

## Decision

Only loading, executing and the exchange stay serial. Execution reads the writes of up to three unstored blocks from memory. The
shard section's replies are sealed during the exchange, the share leaves, and one later job stores the block. Dependent
collections and queries read only stored blocks, so nothing else needs to know about unstored ones.

Traces of the full topology at 40,000 tx/s then showed that the slowest 2% of shares took 16.9 ms from the filter's delivery,
against a median of 5.4. They passed through up to five jobs, and waited 6.1 ms for threads. The event loop therefore does work
that is shorter than a handoff: parsing a streamed batch, verifying the next block, and deriving a committed block's few sessions.

Four changes came after those traces, and their effect on VMs is not measured here: the sessions on the event loop, no file write
before a share, memtables of different sizes within a cluster, and a heap ballast of 640 instead of 128 MiB. With the smaller
ballast, an executor collected garbage about every 1.5 s at 25,000 tx/s.

## CPU time against v0.1.0

**Both targets are missed.** These are three alternating runs with 100 million records, on a 32-core AMD EPYC virtual machine
whose files were in memory. All rows ran side by side. The machine's cores waited 15 to 234 s per run for other tenants, most in
the first pair, so the absolute times are high. Commit c133dce still had the [short signing mask](share-signing.md), which was
reverted afterwards. The ratio for a block of 1 transaction is therefore too low for the present code, and was not measured again.

    go test ./internal/executor -run '^$' -bench Block/shards=1,transactions=1000, -benchtime 130x -cpu 2 \
        -records 100000000 -genesis-directory DIRECTORY

| One executor's CPU time, in µs | 834a111 | c133dce | Ratio of medians |
|---|---|---|---|
| Per empty block, 10,000 blocks | 142, 131, 122 | 143, 128, 123 | 0.98 |
| Per block of 1 transaction, 4,000 blocks | 847, 785, 753 | 609, 554, 508 | 0.71 |
| Per transaction, 1,500 blocks of 50 | 112, 104, 102 | 40.7, 39.3, 29.6 | 0.38 |
| Per transaction, 130 blocks of 1,000 | 70.4, 63.8, 67.0 | 25.1, 25.3, 17.6 | 0.38 |
| Processes, per transaction at 25,000 tx/s for 8 s | 127, 86, 81 | 37, 40, 28 | 0.43 |
| Processes, per transaction at 40 tx/s for 5 s | 1,004, 1,575, 1,410 | 1,886, 1,667, 1,612 | 1.18 |

The processes ran the mix of `one-company` on one shard. 834a111 could not sustain 25,000 tx/s, and dropped arrivals in its first
two runs; the other four histories passed. The last row includes everything that an almost idle process does, and the cause of
its increase was not isolated. The runs are too short to include a snapshot or a merge of the index's higher levels.

An earlier attempt on an undisturbed machine lost half of its runs, because two processes locked one kept store. The others gave
50.9 µs per transaction against 18.0 and 19.0 (0.36), and 580 and 598 per block of 1 against 426 and 464 (0.75).

## Each change by itself

Each commit ran three times beside its parent, with 200,000 records, on a machine with a load average above 100. The columns give
the change of CPU time in each pair, in percent. **Most differences are within that machine's noise**, which the first row shows
for large blocks, where it can change almost nothing. The allocation counts are exact.

| Change | Blocks of 1,000 | Blocks of 1 | Allocations per transaction |
|---|---|---|---|
| [A shorter signing mask](share-signing.md), since removed; the totals in this file include it | +4, 0, -5 | -20, -18, -17 | 26.6 |
| Signing before storing: one file write, and no sort of the writes | +3, -10, +1 | -4, -2, -3 | 25.8 |
| A streamed batch is hashed once, and parsed without a job | -3, -6, -13 | +2, +6, -18 | 24.8 |
| Only a request's transactions are kept; a lock-free cache of certifications | +3, +3, -12 | +8, +4, -6 | 21.8 |
| Outcome keys are derived once | +14, -9, +5 | -5, +4, -4 | 19.1 |
| Writes are encoded once, during execution | +7, +2, -6 | +4, -4, 0 | 19.1 |
| Salts from AES instead of SHA-512 | -4, +2, -9 | -4, -9, +3 | 19.1 |
| An outcome stays in memory only if its key repeats | +8, -3, -8 | +6, +11, -11 | 18.1 |

## What remains

A transaction's profile with 100 million records, in percent:

| Part | Share | Why it stays |
|---|---|---|
| The store: reads 19, writes 5, merges 4 | 28 | Half of the reads' time is `pread` from the page cache |
| SHA-256 | about 14 | See below |
| Threshold decryption and HPKE | 11 | One session for about 40 transactions. The certification is over half of each ciphertext |
| Allocation and garbage collection | 12 | No call site has more than 0.7 |
| Parsing, planning, executing, AES and the benchmark's own messages | about 35 | Much of it is the first touch of memory from an earlier stage |

A transaction takes about 15 hashes with 46 blocks of SHA-256, by our count. Each has a purpose.

| Hash | Blocks | Purpose |
|---|---|---|
| Batch | 8 | Ties the bytes to the committed header |
| Submission | 9 | Routes the reply, and binds its salts |
| Transaction | 2.5 | Matches retries, and is opened in proofs |
| Keys' shards, and the outcome's key | 2.5 | Placement; a short key of fixed length |
| Commitment | 7 | Four parts that a proof opens one by one |
| Nonce | 3 | No nonce repeats if executors disagree |
| Merkle tree and body digest | 8 | The receipt; every row's check of every byte |
| State digest | 6 | Salted, so that a value can be erased |

In a block with one transaction, the BLS share takes 53% and the two attestations 18%. Both are library arithmetic, and together
they alone take about half of v0.1.0's time for that block. Reaching 0.55 needs fewer public-key operations.

Transactions on all four shards cost each executor 48 µs with 16 keys and 490 with 256, on the busy machine. That profile is flat
too: about half is work that every shard repeats, and no step of that exceeds 12%.

## Wrong guesses, and what was not built

| Idea | Result |
|---|---|
| The earlier count of 80 allocations per transaction | It was the sum over the benchmark's three executors |
| Longer runs would favor the new store, since v0.1.0 compacts more | v0.1.0 took 63 µs over both 100 and 1,500 blocks, on the busy machine |
| Recycling a block's memory | Estimated at 5%. Rejected: a later block can alias an earlier one's values, and a mistake would change results |
| One call of `Sum256` for each part of a commitment | No measurable gain; undone |
| The commitment as the reply's nonce | Saves 2%. Rejected: two versions that encode one result differently would repeat a nonce |
| A submission ID that skips the ciphertext | Saves 2%. Rejected: an unverified copy could take the ID of a genuine one |
| Executing a wide transaction on one shard, which sends its writes | Rejected on paper: it needs a second exchange in the serial path |
| Two copies of a shard's values instead of three | Those values are two thirds of an executor's socket writes on the full topology. Rejected: one slow executor would delay every block |
| MACs from each orderer instead of verifying attestations | Would save 18% of a small block and most of an empty one, in filters too. Not built: it needs pairwise keys across the firewall |

On the full topology, 55% of the shares of shared collections waited for the exchange of session keys, against 13% in the private
one. Their batches had arrived only with the delivery.
