# A lagging executor copies recent blocks

## Problem

A release needs g+1 of 2g+1 executors, so the log runs at the pace of the faster ones. The slowest fell behind by up to 10 s before it started a state transfer, and that transfer
could only reach the stable checkpoint, up to 16 MiB of log behind the tip. When a peer then crashed, receipts stopped until the slow executor had executed the rest.

## Method

One shard is offered 12,000 tx/s, on four cores of a busy machine. One executor has a core of its own, and is stopped for 16 ms of every 20. That suffices for about 7,500 tx/s.
A peer is killed after 14 s. The variants alternated, and each figure is one run. The lag is the highest of the samples from the 10 s before the crash.

| Option | Longest gap, ms | Lag, thousand transactions |
|---|---|---|
| v0.4.0 | 2,715; 1,306; 1,926 | 57; 47; 28 |
| Checkpoints of 2 MiB, and a state transfer after 200 ms without decryption | 468; 404; 783 | 13; 12; 12 |
| **Blocks on the digests of g+1 peers, after 200 ms** | **372; 303; 340; 951** | **6; 6; 4; 5** |

The histories of the last three runs were checked, and passed. The gap of 951 ms came with the same small lag, so it has another cause: after the crash the shard is overloaded.

Those runs preceded the credit window and the hard timing budget. With both, and the final copier, the gap depends on what else the machine runs, which slows the executor further:

| Load average on 32 cores | Longest gap, ms |
|---|---|
| 45 to 105 | 586; 587; 1,073 |
| 170 to 185 | 891; 1,156; 4,089 |
| 190 to 270, and a crash during the first snapshot | 1,755; 3,141; 4,573 |

The gap is about the lag at the crash, divided by the executor's rate. A snapshot took a fifth of that executor's CPU time, and raised its lag to 18,000 transactions.
Pages of 4 MiB, a delay of 40 ms after a recent copy, and a restart of the snapshot's pace gave 444, 854 and 1,028 ms beside the first row, and 964 and 2,151 beside the last. That is within the noise, so they were not kept.

## Decision

Both options met 1 s in the first table. The digests were chosen because they:

- need no format, whereas the checkpoint interval is a validity rule, and a collection may stay in format 4 for good;
- cost nothing while no executor lags, whereas eight times the checkpoints are eight times the syncs, threshold signatures and votes;
- bound the lag in time. A bound in bytes is long in a collection with a light load, whose executor can lag because of another collection.

An executor sends nothing new outward, so the firewall's channel gains no input.

## What the first design lacked

- **The block record is not enough.** A state transfer omits bundles and encapsulations, since a stable checkpoint covers them. Before that checkpoint, a peer that restarts needs help to decrypt
  each block again, and a restarted filter needs g+1 shares of each release. With the third executor down, only the one that copied can supply those. The digest therefore covers the bundle too.
  `TestCopiedBlocksServeRestartedPeerAndFilters` has that case.
- **The state digest is the wrong one to compare.** It costs a salted hash for each value. The peers hash the stored bytes instead, and each record names its parent's state digest,
  so the copier computes only that of a page's last block.
- **A faulty peer could delay execution.** After a long page, execution stayed paused until the next digests arrived, which one peer can delay. Counting a page that covered less of the log than its wait
  as a failure was worse: on a very busy machine, one run of three then lagged by 63,000 transactions, with a gap of 5.3 s. The next digests are now requested while a page is stored, and nothing waits for them.
- **An answer revealed a new message to an old peer.** The simulator's faulty executors sent the request over a link of an earlier version, and honest ones answered it. They now ignore it.

## What remains

An executor must be able to store the log's writes. One with 0.05 of a core under 220,000 writes a second cannot: it needed 39 s for the records of 777 blocks, which the log had added in 8 s.
A put still waits for over 60 s after its peer's crash. Only pacing the log by the slowest executor would prevent that, which [lets a faulty one throttle the company](bugs/overload/lagging-executor-after-peer-crash.md).

## Review (model-written)

Reading found no way to store a false block: each peer reports once, g+1 equal reports include an honest one, and a header that a restore has abandoned does not parse. Contracts and revocations are reloaded after a copy.
In the simulator, a faulty peer withheld its shares, shortened its digests to 0 to 256 blocks, and delayed them or its pages by up to 390 ms. Once the slow executor had three times the capacity for its load,
p99 was at most 105 ms after 2 s in every combination. Such a peer can lengthen a lag that has another cause, and so choose when those releases leave; only the filters' timing limit bounds that signal.
