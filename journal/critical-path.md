# The critical path on separate machines

## Problem and method

At 20,000 tx/s on 44 two-core VMs, the median was 71 to 90 ms against a target of 45, and the stage latencies did not say why. A temporary
wrapper of `node.Env` recorded every message, job and timer for 1.5 s, each with the event that caused it. Following those causes backward from a
receipt gives its critical path. Clock offsets came from the lowest delay in each direction.

All figures here are single runs with unchecked histories, measured at one generator. Identical runs on the same machines differed by up to 20%,
and each table ran on other machines.

| Step, at commit 2634ab7 | Mean ms |
|---|---|
| The origin verifies a closed batch, and sends it to its cluster | 2.7 |
| Three syncs: for the availability vote and for both voting rounds | 12.4 |
| The proposal, with bodies, and their verification | 7.9 |
| Two rounds of votes, and the attestation | 7.9 |
| Three hops inward | 6.7 |
| Execution, with the exchange and the session keys | 7.9 |
| Three hops outward, and the pairings | 8.1 |
| Waiting for deadlines and ticks in row 1 and row 0 | 13.5 and 6.6 |

The fastest hop takes 0.9 ms and the average one 1.8. A transaction makes 15 hops, so the network alone takes about 27 ms. Between two quiet
voters the median hop took 1.2 ms, but to or from the leader it took 2 to 4. The leader received 1,930 availability votes and 750 batches a second.

## Batches and blocks in phase

A transaction waited half an interval for its batch, and then half a consensus round for a proposal. Origins already closed batches at multiples of
the interval, but on clocks that may differ by more than an interval.

| Period at 20,000 / 80,000 tx/s | Ordering p50 at 20,000, ms | p50 / p99 at 20,000 | At 80,000 |
|---|---|---|---|
| The power of two that the cost model chose, 8 ms at 20,000 | 32, 27 | 95 / 121, 74 / 98 | 168 / 250, 147 / 208 |
| The same, with two syncs per flush and bodies in the proposal | 31 | 77 / 105 | 147 / 203 |
| 12 / 24 ms | 22 | 70 / 96 | 131 / 180 |
| 16 / 16 ms | 21 | 70 / 96 | 138 / 197 |

- **Wrong guess: that shorter intervals shorten the wait.** With 4 ms the leader fell to 50 blocks a second, and the median rose from 80 to 96 ms.
- **Wrong guess: that aligning the phases suffices.** With 8 ms a notarization took longer than the period, so the leader missed its phase. The
  period now covers 1.5 notarizations, and the leader announces it, since 12 and 24 ms are not multiples of what other clusters might choose.
- The first version was slower at 80,000 tx/s: 207 and 234 ms against 173 and 155. Followers took every block from every voter in both
  versions, and the cause of the difference was not isolated.
- Skipping the check of a batch's fourth availability vote broke the test in which a signer voids its vote, and was dropped.
- Reno instead of the kernel's BBR, eight Go processors and time slices of 0.1 ms each changed nothing beyond the noise.

## One sync instead of two

An append with `fdatasync` takes 0.2 to 0.5 ms on an idle VM, and overwriting a prepared file 0.1 to 0.3. A flush of the log took 2.7 to 3.2 ms on
the critical path, since it synced the segment and then the store, and waited for a processor after each. Small flushes now put a copy of their
bodies into the store's write, and the segment takes them later. The median flush fell from 2.0-2.2 to 1.2 ms.

The price is that a body of a flush below 64 KiB is written twice, and that a restart leaves up to 256 KiB of bodies in the store for good.
Making the segment the only log would avoid both, but it would need its own detection of damaged tails.

## Lateness must not multiply traffic

A follower whose source was 25 ms late took every block from all four voters. With 8 shards at 130,000 tx/s, each voter then sent 58 to 74 MB/s of
blocks, where about 18 were needed. At 160,000 ordering took 2 s. A follower now uses f+1 sources at most, and its timeouts grow with the leader's period.

## The first run of this data path on 352 machines

Commit 477e074 ran `pinegate` once, with 10 million records and an unchecked history. The pairs are p50 / p99 in ms at one of the largest company's generators.

| Offered tx/s, all completed | Local | Cross-cluster | Its executors' machines, cores | Delivery to share | Delivery to bundle | Blocks/s |
|---|---|---|---|---|---|---|
| 40,000 for 12 s | 90 / 142 | 103 / 191 | 0.89 | 6 / 17 | 32 / 47 | 248 |
| 100,000 for 6 s | 136 / 220 | 157 / 272 | 1.17 | 11 / 33 | 54 / 74 | 237 |
| 160,000 for 6 s | 209 / 357 | 281 / 509 | 1.09 | 20 / 58 | 94 / 131 | 117 |
| 220,000 for 6 s | 281 / 457 | 331 / 619 | 1.27 | 25 / 82 | 115 / 182 | 114 |

The block rate shows shared intervals near their limit of 250 ms, with over a third of each core idle. The probable cause is that the pacer took
the release deadlines for queueing. The firewall latency can now raise the private interval only to 32 ms, and the shared one to 80. That has not
run on 352 machines yet. The differences between the rows put a small block at about 2 ms of an executor's machine, and a transaction at 33 µs.

## Longer runs at 110,000 tx/s

Commit 75dd50b ran twice on 44 VMs, with passing histories. The first run offered the full rate to nodes that had just started, and dropped
116,000 arrivals in its first 20 s. Its later windows of 5 s had p99s of 266, 318, 502, 295, 265 and 263 ms. The second run took 10 s to reach the
rate, dropped nothing, and had 635, 318, 312, 297, 3,830, 2,537, 354 and 277.

In both, the worst later window is the one of the second snapshot, although no block waited for a root. A snapshot must advance three times as fast as the
log, and the slower executors' machines already used 1.5 cores on average. A later certification would spread that work, at the price of more records for
a rejoining executor. That has not been tried.

In the fault runs, the phase that was meant as the baseline ended 0.2 s after the first delay began, and had p99s of 132, 219 and 181 ms. The manual therefore
compares with the 8 s before it. Against the 117 to 123 ms of the separate runs in steps, most slow-node phases would exceed 1.25x or come close to it.

## Void runs

- In a fault run at 8f7f7e8, the delay of one leader overlapped the stop of the next, which exceeds f. A later kill then left a commit gap of 2.3 s,
  because the stopped voter was still 8 s behind and the quorum needed it. It fetched only 14 to 17 MB/s.
- The first overload runs had no light client, since its profile was incomplete. They completed 31,000 to 46,000 small transactions a second, 799 to 855
  with 256 keys, 95 to 106 large values and 193 to 233 large reads, on other machines than the manual's runs.
- Two runs did not start, because the nodes found forbidden paths open. Two more missed their start time.
