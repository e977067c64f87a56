# Loads and files

**Problem.** `import` serves only a new collection, and a value has at most 256 KiB. An application had to write its own loader and its own chunking, and a purge missed the chunks.

## Loads

**Decision.** Clients do it all. The importer's readers fill a spool on disk, so that a bad last line or a repeated key writes nothing, also from a pipe. Transactions of 256 records each stay on one shard.
Each has an idempotency key derived from the load's key and its own records, so a resumed load needs no progress file.

`BenchmarkMillionRecords` in `test/bulk` (two shards, 22 nodes and the client on four cores of a busy machine, values of 100 bytes): in three alternating runs, `cordon load` took 8.8, 28.2 and 12.4 s, and one `SubmitAsync` for each record 22.8, 45.0 and 33.5 s.

**Rejected on paper.** Keys derived from the content alone would resume without a flag. But loading a list A, then B, and then A again within a day would report success and leave B.

## Files

**Decision.** Each upload has its own chunk keys and a state record. The state record fences late chunks, and outlives the chunks, because a scan cannot find deleted keys whose history a purge must erase.
The first upload to complete closes the other open ones, which removes abandoned chunks without a timer.

**Rejected on paper.** Overwriting fixed chunk keys, and reading them at the manifest's position, needs no state record. But after an interrupted replacement, the retention deletes the only intact copy.
Keys named by the file's digest need two passes over the input, and tell everyone who sees a key which file it is, also after a purge.

**A wrong guess.** More queries in flight should have read faster, but a shard answers about three chunks in a block, and the others are repeated. Reading 32 MiB, with 11 nodes and the client on four cores of a busy machine:

| Queries in flight | Seconds, two runs | Queries sent for 128 chunks |
|---|---|---|
| 2 | 2.6, 4.7 | 133 |
| 3 | 2.2, 2.7 | 133 |
| 4 | 2.2, 2.2 | 134 |
| 8 | 2.7, 2.5 | 180 |
| 16 | 2.9, 2.9 | 257 |

Storing it took 1.6 s. On a cluster with f=g=h=0, one run stored 1 GiB in 16 s with 288 MB of resident memory, and fetched it in 22 s with 124 MB.

**Format 5 reads faster.** A block's budget now covers the bytes that its section reserves, which the clients have paid for, up to eight chunks. Reading 128 MiB on an idle 32-core machine, three runs:

| Queries in flight | Seconds |
|---|---|
| 4 | 8.1 to 8.8 |
| 8, which is the choice | 3.5 to 4.2 |
| 16 | 3.3, 3.5 and 7.4. In simulated time, a third of the queries were repeated |

Storing it took 2.2 to 2.7 s. On four cores a store is bound by CPU time: 120 ns for each byte in the 12 processes together. At an executor, the key exchange for each 16 KiB has 36% of that, and hashing about 30%.

## Review (model-written)

Two combinations failed, and each has a subtest of `TestLoadsAndFiles`:

- **A repeated put after a purge stored the content again.** Only its last transaction met the idempotency key, so the chunks reached the history and the feed under a new upload. A put of several chunks now looks up its outcome first.
  It looks again once its upload is open, since a first attempt that was still in flight can commit and be purged in between. Any later purge finds the open upload.
- **A loaded export had only damaged files.** A read refused chunks that were newer than their manifest, and a load writes them in the order of keys. The sizes and the digest now decide alone.

One user's 32 slow uploads also took every transfer slot of a gateway. A user now gets half of the slots, in all collections together. Two users could then take all, since slots are not evicted. The last 24 are now only for users without one, so it takes 26 users.

**`client.Purge` left a file's chunks,** because only the commands and the gateway completed a purge. The SDK now does, for all three. Every purge therefore scans all shards for each key.
A key that encrypts the chunks, stored in the manifest, would make one transaction enough. But the ciphertext would stay on every disk, and in every export.
