# The credit window, lanes and the hard timing limit on 352 machines

## Question

The prototype of a credit window passed on one machine and lost load on separate ones, and one machine cannot carry 200,000 tx/s through 352 nodes.
With the window, lanes and the new release policy together, does the full topology meet T6 with real leaders killed, T4, T2, T1 and T15, and where does its time go?

## Method

`pinegate` ran with a tenth of its records on 352 virtual machines with two cores, or one for the filters outside the maker. Non-adjacent tiers were cut, and nine 8-core generators offered the run `targets` of `experiments/trial`.
A bare round trip took 1.8 to 2.5 ms at the median. In every run a few orderers and executors lost over one of their two cores to other tenants, and **which ones did so changed between runs**.
Each column is one run, in the order A, v0.4.0, B, C, and each history passed `cordon bench check --allow-dropped`. v0.4.0 thus ran once, not three times: two runs were lost to the mistakes below.

- **A** is 0f51df55 with the cross-shard route and the [deferral](small-blocks.md) of partners' blocks.
- **B** is e9d4d6c9, without the deferral.
- **C** is 7d475d43, whose delay falls sooner after an overload. Its lanes start at 64 MiB/s of the leader's copies instead of 16, and row 0 takes blocks of up to 4 KiB from any orderer instead of 64. It had no overload phases.

## Results

A pair is the median / p99 in ms. *Dropped* counts arrivals that the generator never sent.

| Phase | v0.4.0 | A | B | C |
|---|---|---|---|---|
| 90 tx/s: local; cross-cluster | 40 / 69; 48 / 85 | 29 / 103; 36 / 149 | 28 / 54; 36 / 78 | 28 / 48; 35 / 91 |
| T1: local; cross-cluster | 126 / 275; 138 / 280 | 118 / 302; 138 / 383 | 118 / 217; 132 / 334 | 128 / 273; 127 / 320 |
| T1: p99 of staleness | 6 | 186 | 226 | 24 |
| T1, median orderer: ordering; firewall | 55; 57 | 67; 44 | 65; 42 | 52; 44 |
| T1, median orderer: writes/s; MB/s sent | 2,950; 2.6 | 3,200; 4.0 | 3,360; 4.1 | 2,920; 2.8 |
| T6, killed and returning: dropped; longest gap | **0**; 1,141 | 15,962; 4,781 | 185,018; 4,190 | 21,822; 1,314 |
| T4: cross-cluster; dropped | 1,182 / dropped; 6,174 | **211 / 472**; 0 | 1,945 / dropped; 30,656 | 263 / dropped; 2,234 |
| T4: p99 of staleness | 216 | 206 | 306 | 180 |
| T2: local; dropped | 257 / 8,228; 23,005 | **266 / 2,852**; 386 | 293 / dropped; 146,700 | |
| T15, from 300 tx/s in `all` at once to 50,000: all; dropped | | 191 / 1,520; 4,185 | 15,610 / dropped; 221,136 | |

**Every step is missed, and T6 was worse than with v0.4.0 in all three runs.** In A's second 5 s of T15 the p99 was 341, and nothing was dropped.

## Where the time goes

This is run C. The limit of a request is an estimated 20 ms: 11 hops, a sync, an execution, a share and two pairings.

| | 90 tx/s, 5 s | 40,000 tx/s, 15 s | The same with nodes killed |
|---|---|---|---|
| Time taken; the limit | 4.99 s; 0.02 after the last arrival | 15.26 s; 15.02 | 20.65 s; 15.02 |
| Half, 90% and all of the clusters finished | 4.81, 4.98, 4.99 | 15.18, 15.22, 15.26 | 15.52, 16.99, 20.65 |
| A local request | 28 / 48 | 128 / 273 | 267 / dropped |
| Its batching, ordering and firewall at the median origin | | 11, 37, 62 | 11, 42, 89 |
| A shared one's | | 1, 76, 53 | 0, 108, 80 |
| Orderers' cores in %: computing, sending, disk, other tenants, idle | | 21, 40, 1, 6, 31 | 23, 35, 1, 5, 35 |
| Filters | | 20, 32, 0, 6, 40 | 21, 23, 0, 4, 51 |
| Executors | | 18, 26, 0, 6, 47 | 17, 21, 0, 5, 56 |
| Why the last were last | The time of the last arrival | The clusters' medians range from 81 to 190, and the maker's are the highest | One company needed an executor that had half of its CPU time |

The shares cover the whole phase. *Computing* is the node's user time, and *sending* all other busy time, with the kernel and the machines' tunnel. A phase starts with its first arrival.
**An orderer still spends twice as much on messages as on computing,** and nothing here has reduced its 2,900 writes a second. That stands in the way of T1.

## What failed

- **After a fault, a company is as fast as its slowest remaining node.** All drops of T6 were in one company in each run, and that company needed a node with about half of its CPU time. We cannot tell how much of the difference to v0.4.0 is that chance.
  - In A it was an orderer of the maker's seat. A notarization took over 200 ms, and three leaders in a row timed out.
  - In B it was an executor. The window's spare room let the backlog reach 5.5 s, which emptied the filters' buckets. **Row 0's delay then stayed at its limit of 4 s until the run ended,** which explains B's later phases.
  - In C it was an executor again, with a backlog of up to 1.8 s. The delays recovered, but with a quarter of the bucket they stayed at 50 to 200 ms, for certifications of 5 to 12.
- **Lanes were chosen too early.** At 1,200 tx/s in `all` they added 580 messages a second to every orderer. Ordering took 10 ms longer, which cancelled the firewall's gain, and reads were 200 ms stale.
  We first blamed the deferral for that staleness, but B had it too. The threshold is now C's. C changed two constants at once, so the limit for small blocks, which explains the bytes, stays at 64 KiB until it is measured alone.
- **Short runs spend the reserve.** The median bucket fell from 1,200 to 750 bits in the first 40 s, so the firewall's 44 ms is not its steady state.
- **Two runs were lost.** One was scheduled before its files had arrived. Another reused the keys of the previous deployment, whose nodes were still running, so the new orderers took their disks for outdated ones.

In A, the slowest 1% of 25,413 certifications took 34 ms, against 8 at the median. Another shard's delivery was 11 ms of that, the message with the share 6, dependencies 6, session keys 4, and execution 3.
Only 2 ms were in earlier blocks. Deliveries reached a company's shards within 5 ms at the median, and 31 at the p99.

## Changes since the trial

None of these has run on separate machines. The window's spare room now follows the recent rate of answers, a starved voter that every quorum needs no longer joins complaints,
and [the delay recovers](release-limit.md) after an overload that empties the bucket.

Before the last change, `TestConsortiumToleratesEveryVariant` once timed out on a machine with ten runnable processes per core. Its filters withheld checkpoints, and its small checkpoint window then stopped the blocks.
A long delay would explain that, but the run recorded none. Three runs with the change passed, with delays of up to 164 ms.
