# Where a rebuild's time goes

An executor with an empty disk needed over two minutes for 4 GB, and twice the space of its store. `experiments/largestate/rebuild.py` measures that.

One cluster with f=h=0 and g=1, and the load generator, shared four cores of a busy 32-core machine. The store had a genesis of 10 million records (1.2 GB), and 9 million
inserted records of 200 bytes. The load was that of `large-state`, 4,000 tx/s, so the log grew from run to run. The peers' files left the page cache once a second.
Old and new alternated, three times each.

| Stage | Before, s | Its cores: receiver, each peer | After, s | Its cores | Waits for |
|---|---|---|---|---|---|
| The genesis | 11, 11, 11 | 0.4, 0.5 | 7, 7, 9 | 0.6, 0.6 | The peers' pauses, which keep them below a quarter of a core for it |
| The snapshot, 1.2 GB | 56, 54, 60 | 0.14, 0.65 | None | | The peers' random reads, one for each value |
| Block records through the checkpoint | 32, 40, 51 | 0.65, 0.43 | 30, 40, 62 | 1.0, 0.45 | Before, the limit of 64 MiB/s. After, one page's round trip; these are now all records |
| The history, and the last blocks | 29, 31, 34 | 0.8, 0.35 | 2, 4, 2 | | The receiver's pauses |
| **Until ready** | **128, 136, 156** | | **39, 51, 73** | | |
| Store, and most space taken, GB | 4.0 and 7.6; 4.9 and 8.0; 5.1 and 8.5 | | 4.1; 4.9; 5.0, and never more | | |
| Worst p99 of 10 s, ms | 150, 286, 295 | | 92, 113, 142 | | |

The load itself takes about 0.3 cores of each peer. There is one receiver, so it has no tail.

## The limit

The receiver spends about 11 ms of CPU time per MB of block records, and 3.5 per MB of genesis. On two cores the 4.1 GB therefore need 18 s. A link of 210 MB/s needs 20 s.
The best run took twice that, and the worst 3 times its own limit. The receiver's time is 23% merging and writing runs, 21% sorting memtables, 20% storing the records, 15% their digests and 15% the network.

One peer sent all block records, one page at a time. [The trial on separate machines](large-state-trial.md#where-the-rebuilds-time-goes) has the table after the changes below.

## Ranges of heights, and a list of steps

| Change | Gain |
|---|---|
| Request 8 ranges of heights at once, from all peers | On separate machines, block records arrive at 100 to 115 MB/s, and the receiver's cores are then the limit. The earlier code did not run there |
| A peer asks its disk for the MiB before the requested record, since the kernel reads ahead only in ascending order | Not measured by itself |
| With a retention, take the ends of its steps from the peers if all agree | Each record is fetched once instead of twice, as `TestRebuildWithRetentionFetchesRecordsOnceIfPeersAgree` counts. The time was not measured |

| Not built | Why |
|---|---|
| Keep the first pass in temporary files | It saves the peers' work, but the receiver still makes two passes in turn |
| Accept the list of steps from g+1 peers | The list also says that no peer has an earlier block, which needs all of them |
| Serve a snapshot through the external sort | The peer would read its whole log before the first chunk, and a snapshot is fetched only if that log is four times larger. Bases are stored in key order |

## What each change gained

| Change | Until ready, s, in one run each |
|---|---|
| None | 128 |
| No snapshot that is over a quarter of its records; peers serve at 64 to 256 MiB/s instead of 32 to 64 | 46. By the stages above, the snapshot is 56 s of that gain |
| The one peer that sends records pauses as long as it works, instead of three times as long | 39 |

## Wrong guesses

- **That an empty executor should always take the snapshot.** Where the state grows by inserts, the snapshot is as large as the history, which follows anyway. The executor signed after 99 s with it, and is ready after 39 s without.
- **That the factor could apply to every snapshot.** A small one costs under a second, and most tests of snapshots then no longer fetched one. It applies from 32 MiB.
- Without a snapshot, a restart repeated the whole transfer. It now verifies the stored records locally: 17 pages had become 29 in `TestRestartedTransferFetchesNoStoredRecordAgain`.

The reserve for the history after a snapshot fell from 2 to 1.25 times its cost. The check whether a snapshot fits keeps the factor 2, which allows for long keys and for merges.
