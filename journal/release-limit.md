# A hard limit on the timing channel

## The problem

The [budget of v0.4.0](release-budget.md) was an average that a controller aimed at. Nothing stopped a release once the budget was spent, and its meter
counted the collections that resumed together as 1 bit each. At 35dbc484, over 300 s or more after a warm-up of 5 minutes:

| Sender | Budget, bit/s | v0.4.0 | Now |
|---|---|---|---|
| Without noise, one filter, 8 collections, a slow executor of 240 ms | 5 | 26 | 4.4 |
| The same with an executor down | 5 | 224 | 4.6 |
| Queueing model, 16 collections of 10 blocks/s, an executor down, one release in 50 delayed by 400 ms | 10 | 14.9 | 1.8 |

[The guarantees](../docs/internals/guarantees.md#the-timing-channel) have the new limit and its proof, and [the firewall](../docs/internals/firewall.md#timing) the rules.
[A later design](release-delay.md) has replaced the rules below for delays and polls.

## Two designs with a token bucket

Both pay −log2(p) for each symbol that depends on the inner side, and stop at an empty bucket.

- **A gate** makes one decision for all collections: pass everything that is due, or hold everything. One stall is then one symbol. A stalled collection holds
  the others for 250 ms before it gets a lane of its own, a rival can observe those holds, and freeing k of n collections costs k log2(n) bits.
- **Independent questions** ask about each collection at its own deadline. An adaptive run-length code makes the later misses of one stall cheap, but the pattern of
  which collections a stall has hit is real information, and is paid for.

We compared them in a temporary model of four companies with four shards and 21 collections, whose stalls were fitted to 352 noisy virtual machines.
It is not in the repository, and neither is the gate. Cells are the firewall's p50 / p99 in ms, from one seed. Parentheses have the bit/s that the median row counted.

| Load | Seconds | v0.4.0 | Gate | Independent |
|---|---|---|---|---|
| 40,000 tx/s | 0 to 30 | 76 / 155 (31) | 73 / 106 (23) | 76 / 105 (37) |
| | 150 to 250 | 84 / 181 (13.5) | 77 / 115 (10.6) | 84 / 135 (9.9) |
| Single-shard only | 0 to 30 | 25 / 75 (22) | 26 / 74 (15) | 21 / 70 (27) |
| | 150 to 250 | 26 / 75 (10.7) | 26 / 78 (10.9) | 25 / 77 (10.1) |
| A node of each tier killed | 0 to 30 | 178 / 246 (31) | 147 / 342 (19) | 158 / 305 (24) |
| | 150 to 250 | 176 / 250 (12.3, at worst 26) | 171 / 326 (5.7) | 191 / 297 (5.6) |
| 200,000 tx/s | 0 to 30 | 174 / 250 (38) | 164 / 270 (29) | 157 / 253 (40) |
| | 150 to 250 | 176 / 302 (16.6) | 186 / 301 (10.0) | 200 / 299 (9.8) |

**Independence costs 3 to 7 ms of the median at 40,000 tx/s, and up to 20 under faults.** We chose it because a partner's outage must delay no other collection.
Where v0.4.0 is faster, it exceeds its budget. The three rules on recent certifications, repeated increases and outliers came later. With them, the two rows of 40,000 tx/s had 75 / 103 and 85 / 134, and those with killed nodes 158 / 297 and 199 / 308.

In the queueing model of `experiments/timingchannel`, the median with one transaction per block at 1, 5, 20 and 50 blocks/s went from 17.0, 18.9, 21.3 and 22.9 ms to 17.3, 18.1, 20.8 and 22.5.

## On 352 machines

One run at 40,000 tx/s had a median firewall stage of 44 ms, against 57 with v0.4.0, and row 1's certification had a p99 of 27 against 38. That build also had [small blocks from every orderer](small-blocks.md)
and the [first deferral](deferred-blocks.md), so the gain is not this policy's alone.

**Such short runs spend the reserve.** The filters' balance fell from 1,200 bits to about 750 by second 40, and to 330 to 560 by second 59, while nodes were killed. A lasting load
will have longer delays: in the model above, the median rose by about a tenth once the balance had settled.

## What failed, and what each rule gains

| First attempt | Result | Rule now |
|---|---|---|
| The delay rises by a fixed step per bit, with a limit per stall | Going from idle to the peak cost 900 to 1,200 bits, the whole bucket | The step grows with the gap between the delay and the release's age: about 500 bits |
| No response to a low balance | An empty bucket never recovered. Polls waited for seconds, their releases then looked like outages, and the delay stayed too short | A poll counts at its due time, and the step grows up to 30 times below 30% |
| Only polls raise the delay | With 450 collections and an empty bucket, new misses took every bit, and releases waited for 2 minutes | Below 60 bits, each miss doubles the delay |
| One limit for every round | A latency of 1 s took seven rounds to learn | The second of two far-too-late rounds may count 8 times as much |
| Delays fall only with earned bits | The median was 299 ms, 10 s after an overload | Paid reviews: 84 ms |
| Reviews with a margin of 1.25 | Quiet seconds triggered them. The bucket fell to 30%, and the steady p99 rose from 133 to 214 ms | 1.7, and 1.05 only after a review has succeeded |
| A review lowers the delay at once | Not built. Under overload the executors are idle *because* of the delay, and each crash of it would cost a new ascent | Steps of 0.2, 0.6 and 1.8 in the logarithm |
| A poll sends the largest half, quarter or eighth of the due releases that is certified | Checkpoints waited for further polls, and a burst of large values took 1.37 s instead of 0.93 | Three more steps of bisection: 0.94 s |
| Reviews read the ages of the releases that leave | Those are a whole delay old. The latency was normal 10 s after an overload in the model, and 9 s or over 14 s after the backlog on real processes | They read the last 400 ms of certifications: 6 s in the model |
| Any slightly late release raises the shared delay | A model-written review slowed one collection by 10 to 30 ms a second, and all others waited for 1 s | No collection raises it twice in a row by itself: under 20 ms |
| Reviews lower every delay | The same review gave 4 of 21 collections a block of 300 ms every 5 s. They emptied the bucket, and the others waited for up to 518 ms | After three such outliers, a collection's delay covers them while the bucket is under half full: 26 ms |
| Misses count by their price alone | When every release is late, misses are free, and the delay hid nothing after 20 blocks | A miss counts as at least 6 bits |

- A predictor that knows whether another collection is late gained 1 ms, which is noise. Polls at half of the age, instead of a quarter, gained 1 ms too. At the whole age, they added 9 ms to the p99.
- The regression on a block's sizes is gone. A collection with slow scans now has a long delay for its small writes too, but other collections no longer do.
- The periodic ticks every 4 ms are gone. The filter now derives every tick from the blocks, so any late tick can start a pause.
- v0.4.0 had three further choices that it did not count: whether a covered release was certified when its timer fired, which requested bodies had arrived, and which of several
  late releases lacked a body. The first is now decided from public state, and the others are paid for.

## A metastable failure after an overload

On 352 machines, at e9d4d6c9, one company's executors were overloaded for 15 s, with a certification p99 of 5.5 s. Its filters spent 40 to 55 bit/s, and fell from about 700 bits to 24 to 250.
The executors then certified in 10 ms at the median, but for the remaining 55 s the delays kept returning to their limit of 4 s, and the cluster dropped half of its load. A run with 7d475d43 did not stay at 4 s after a similar overload.

`TestBothRowsRecoverFromOverloadThatDrainsTheirBuckets` reproduced such a failure with 7d475d43 too. It has two rows in series, 21 busy and sparse collections, and a latency that rises to 3 to 6 s.
**The main cause was the limit of 4 s.** Above it every release is polled, which takes the last bits, and row 0 is always above it while row 1 is at it. Polls then wait for bits, for up to 40 s, while new misses double the delay.

The table has the seconds from the executors' last slow certification until no delay and no waiting release of row 0 exceeds 1 s. Each of eight cases has seven seeds: 100 or 700 bits at the start,
stalls of up to 50 or 350 ms, and 32 or 1,000 unanswered blocks per collection. The measurement ends at 60 s.

| Rules, each added to the previous ones | Medians of the cases | Worst seed |
|---|---|---|
| 7d475d43 | 15 to 41.5 | Over 60 |
| The limit is 10 s, and an outage takes over twice the delay | 7 to 10 | 44.5 |
| Long own delays fall with the shared one; no second review after a miss with under 180 bits; and a rule on doubling, which was dropped | 6.5 to 8 | 12 |
| A shortage does not lengthen the reviews of long delays | 5 to 6.5 | 8.5 |
| Reviews read releases before their deadlines | 4 to 5.5 | 7 |
| Reviews ignore a sparse collection's last release from the overload | 3 to 4 | 6.5 |
| **Adopted:** the last three apply only from 1.5 s. With lower thresholds, a lasting overload kept the executors busy for 88% of the time, under the required 90% | **3.5 to 5** | **8** |
| All rules before that restriction, but with the limit of 4 s | 14 to 22.5 | 59 |

- The rule on second reviews does not change the recovery time. With stalls of 350 ms, row 0 had 109 to 238 bits 40 s later, against 64 to 177 without it.
- Doubling only a lone collection's own delay gained nothing. Doubling only up to 4 s brought the failure back from 100 bits: 13.5 to 20 s.
- **The overload still drains the bucket**, from 700 bits to about 190. Raising the delay further beyond the late release's age saved only 40 bits, and was not adopted.
- After the recovery, the median release waits for 84 to 94 ms with stalls of 50 ms, and 410 to 450 ms with stalls of 350 ms, although the usual latency is 10 ms. The worst seed had a p99 of 10 s in the next 40 s.
  The run with 7d475d43 showed that too: with 250 to 340 bits, delays of 100 to 200 ms for certifications of 5 to 12 ms.
- A latency that rises to 18 s exceeds the new limit. The recovery then takes 5.5 to 22.5 s, and at worst 34.
- With 70 bits, an outage of 5 s makes releases wait for up to 18 s, against 22 before. In an outage of 30 s of half of 450 collections, the others wait for up to 10 s, against 6.4 before. With a full bucket nothing changed.

These rules have not run on separate machines.

## What remains

- The limit takes the filter's own timers as given. The flood benchmark needs two idle cores for each node, and has not been repeated with this policy.
- A hundredfold rise of the latency in 450 collections empties the bucket. Releases then wait twice the latency, and the delay is normal within 15 s after the cause has ended.
- The delay still falls more slowly after an overload than the virtual queue did.
- A partner with several collections that are late together can raise the shared delay, which its rival may notice through the supplier's latency.
- A lasting overload of 16 collections keeps the bucket at 10 to 25%, and completes 79 to 88% of the executors' rate, depending on small changes of the rules. The model's credit window does not grow with the delay, as the orderers' does.
- A collection's due releases leave together at a deadline, so one that is certified can wait for a poll because of its successor.
