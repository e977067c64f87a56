# Snapshots that are hashed but not written

`docs/internals/storage.md` has the design and its safety argument.

## Problem

An executor with an empty disk needed every block record before it signed, which took 1.6% of the ledger's age in v0.1.0. A
snapshot had to remove that without adding much to two figures that already missed their targets: CPU time and stored bytes per
transaction.

## Options

Only the chosen option of each row was built. The others were rejected on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Write each snapshot as tables? | No. The store keeps every version, so a hash and an end key for each chunk suffice to compute it again | Tables hold every live value a second time, and a third until the next snapshot is stable |
| Include the genesis? | No. A snapshot holds only later writes | Every snapshot of a 15 GB import would hash it again, however little had changed |
| Update the root with each write? | No | A Merkle tree costs several hashes and random reads per write. A multiset hash needs the old value of a blind write, and cannot verify one chunk |
| What measures the distance between snapshots? | A cost of the cluster's own writes | The header's `log_bytes` counts reads, other shards and 64 KiB per block, so a nearly idle collection would scan all the time |
| A salted hash for each value, for erasure? | No. The block record commits to the root with one salted hash, so the root itself can be erased once its snapshot is dropped | An AES block and a hash per entry, and stored salts after the first erasure |
| What if a block needs missing history? | It waits, and a later stable checkpoint replaces it | Skipping only that reply. The state digest covers the bundle's statement, filters release in order anyway, and the executor would have to rebuild the bundle before it could report ready |
| Fetch the records of one old read first? | No. History arrives newest first | The hash chain verifies only in that order. Random access needs a Merkle tree of records, and an index from keys to blocks that a peer cannot falsify |

The price of the first choice is that the index must keep expired outcomes until their snapshot is dropped, and that serving a chunk
costs a merge. The price of the last two is that an old feed or history query, or an idle collection that read its dependency long
ago, keeps the executor from signing that collection until the history or the next checkpoint arrives.

## Figures

`BenchmarkSnapshot` computes one snapshot after 3 million transactions on 2 million records. These are single runs on an
overloaded 32-core AMD EPYC virtual machine, with the files in `tmpfs`.

| Reading of values | CPU µs per transaction in the state | CPU µs per step |
|---|---|---|
| One system call each | 2.29 | 1,957 |
| Sorted by offset, with neighbors in one call | 1.44 | 1,229 |

System calls are still 60% of the second figure. Reading values that are not in the page cache was not measured.

`TestWorkUntilEmptiedExecutorSignsDoesNotGrowWithHistory` overwrites one record of 2 KiB, with a checkpoint interval of 16 KiB.
The first column of bytes varies with the distance to the last snapshot, and the test bounds it by 163,840.

| Blocks | Bytes fetched until the executor signs, without the genesis | Until it is ready |
|---|---|---|
| 200 | 63,046 | 507,537 |
| 630 | 95,241 | 1,558,200 |
| 2,000 | 110,110 | 4,945,918 |

## Wrong guesses

- **That the newest versions are the whole state.** A scan is charged for up to four older versions of each key, so its page depends
  on history. Removing that charge would have let a scan of hot keys step over 64 versions per row for free, so an entry carries the
  count instead. Revocations are the versions of one key, and all of them are needed.
- **That a chunk of bounded size takes bounded time to read.** Any number of later keys can lie between its keys. The first version
  read a chunk in one job, outside the serving budget. It now runs in steps, and the receiver's timeouts scale with the snapshot.
- **That a second snapshot could simply widen the gap.** Two executors with interleaved gaps then each asked for a page that the other
  could not complete. The store now keeps each missing range.
- **That a repair may cut the value log at any segment.** Fetched history comes later in the log than the progress record that it
  precedes, so a cut between them would have hidden the loss of old versions.
- **That a step could be one chunk.** With a checkpoint interval of 4 KiB a chunk is one entry, and a simulation ran out of time
  pausing between them.

Only the last of these was found by a test. The others were found by reasoning about the design, and have tests now.

## Random keys beyond the page cache

The figures above had the files in memory, and nearly sequential keys. With 50,000 inserts a second of random keys, each value cost one random disk read,
and the certifying checkpoint waited for all that were left.

| Option | Verdict |
|---|---|
| Keep each value's hash in the index, and compute the root from those | Rejected on paper. It triples the index, helps only a new format, and installing a base still reads each value at random |
| Certify a snapshot when the executors report it complete | Rejected on paper. No report may leave the firewall, so the root would need a certificate outside the log, on which bases, restores and transfers would all depend |
| A sum of hashes per chunk, which allows any order of reads | Rejected. A sum of 256-bit hashes of chosen values can be forged |
| Sort the reads of 128 MiB of chunks in memory | Rejected on paper. It reads the log once per 128 MiB, which is quadratic: 146 GB for a snapshot of 4.3 GB |
| **An external sort through a temporary file** (chosen) | It changes no digest, so it also helps the released formats and the installation of a base. It writes the snapshot once more, and needs temporary space |
| **Slow execution evenly while the snapshot is behind** (chosen) | It bounds the wait on any disk. By itself it would only turn the stall into a lower throughput |

One cluster with f=h=0 and g=1 ran on four cores of a shared machine, with one executor stopped. The other two had their open files evicted from the page cache once a second, the temporary
one included. The load was 5,000 transactions a second for 130 s, each with 10 inserts of 250 bytes. The third snapshot had 3.2 million records. These are single runs.

| | Longest commit gap | Dropped | p99 | One executor read, wrote |
|---|---|---|---|---|
| v0.4.0 | 50.7 s | 19% | | 20.4 GB, 2.3 GB |
| External sort and pacing | 0.15 s | None | 202 ms | 5.2 GB, 4.1 GB |

### A restart before the checkpoint

The pace first ended at the certifying checkpoint. A restart one block before it lost the current window, and that block waited for all of it: 4 GiB in `TestWaitAfterRestartDoesNotGrowWithSnapshotCost`.

| Option | Verdict |
|---|---|
| A named temporary file that survives a restart | Erasure, backups and repairs would have to know a second copy of the values |
| Windows that shrink toward the checkpoint | Each window reads the whole log |
| **End the pace after two thirds of the log** (chosen) | A block of cost c waits for at most 3c instead of 2c, after the worst restart for 9c, and after a second one for 27c, whatever the snapshot's size |

### Ten times the records

One executor, whose files left the page cache once a second, took 80,000 inserts of 64 bytes a second on the same four cores. The largest snapshot that completed had 1.1 GB.

| Records | Store | Longest commit gap | Peak resident memory | Restart after a kill, three times |
|---|---|---|---|---|
| 3.2 million | 0.65 GB | 330 ms | 0.5 GB | 393 to 577 ms |
| 32 million | 5.3 GB | 488 ms | 1.1 GB | 201 to 406 ms |

The memory was not broken down. The table cache, which grows with use up to its limit, is the likely difference.

## Review (model-written)

One program computed 160 snapshots and bases of random stores with v0.4.0 and with the spill file, with values of up to 70 kB, deletes, restarted builders and installed bases. All roots and costs were equal.
