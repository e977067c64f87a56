# Choosing the release delay by regret

[A later entry](release-margin.md) has replaced the prices and thresholds below, and limits each partner.

## The problem

The [first policy with a hard limit](release-limit.md) raised a delay by a step for each bit that a miss cost, and lowered it with time and by paid reviews. On 352 machines its firewall stage was 44 ms
while the buckets drained, for certifications of 8 ms at the median and 27 to 34 at the p99. Once a bucket was a quarter full, the delays stayed at 50 to 200 ms.

`BenchmarkStalls` in `internal/filter/deadline` models one cluster of a company with four shards, 21 collections and 130 releases a second. Its machines stall for Pareto-distributed times of up to 400 ms.
Over 10 minutes it showed that the 44 ms were not a steady state. The *ideal* is the shortest constant delay of a single row that holds all collections in a stall, and pays only for the stall's start and 2 bits for its length, plus 6 ms for the hops.

Cells are the stage's median / p99 in ms, as the mean of four seeds. *Killed* lacks an executor of each shard and a filter of row 0.

| Machines | Certification | Ideal | Seconds 300 to 600: before; now | Seconds 10 to 70: before; now | The same from 150 bits: before; now |
|---|---|---|---|---|---|
| Healthy | 5 / 23 | 27 | 68 / 458; **41 / 62** | 39 / 64; 39 / 60 | 83 / 737; 76 / 109 |
| Killed | 7 / 129 | 67 | 227 / 1,338; **131 / 299** | 127 / 750; 135 / 341 | 316 / 1,489; 293 / 1,022 |
| Killed, and an executor at half speed | 8 / 158 | 84 | 231 / 1,335; **147 / 521** | 133 / 365; 138 / 428 | 353 / 3,101; 258 / 986 |
| A stall of 350 ms every 10 s | 5 / 241 | 29 | 189 / 1,617; **61 / 282** | 60 / 369; 43 / 273 | 353 / 1,744; 203 / 2,769 |

The gain is in the steady state, where the buckets now stay at 28 to 96% instead of 8 to 24%. **A bucket that is forced down to 150 bits still doubles or triples the delay.**

**In the first 25 s after a start, the new policy is no better.** Over 30 seeds the healthy stage took 35 / 70 ms against 33 / 57, and left row 1 with 809 bits against 851. Each rise of the delay waits for about 100 bits of evidence.

## The design

**Decide in secret, and pay only for the decision.** The proof allows any function of the certification times as the argument of a question. The filter therefore computes what every delay would have cost,
and the old rules on steps, rounds, margins and outliers are gone. [The firewall](../docs/internals/firewall.md#delays) has the present ones.

## What was tried

Cells are the stage's median in ms from second 150 to 450, as the mean of five seeds: healthy / with nodes killed / with long stalls. Each row adds to the one above. Differences of a tenth are noise.

| Step | Median | What we learned |
|---|---|---|
| A quantile of each quarter second's longest age, capped by the recent ones | Over 1,000 | The estimate changed every few seconds, and those changes took over half of the budget |
| Confidence bounds over windows of growing length, and predictors that know whether another collection is late | 54 / 209 / 337 | A rank statistic jumps to the size of the longest stall, whatever that costs in latency. Row 0 then took row 1's excursions for its tail |
| One poll for all late collections | 52 / 197 / 342 | It lowered the bits of a long stall, but the estimate was the larger loss |
| Regrets instead of ranks | 46 / 167 / 235 | With a price on latency, rare long stalls are left to the polls |
| A predictor for blocks without a cross section | 43 / 148 / 327 | A stall of another shard hits only the blocks that wait for it |
| A stall of many collections raises no own delay, and a long wait keeps a price when bits are short | 43 / 127 / 73 | **The largest gain.** Own delays had cost both rows a quarter of their bits, and rarely fell again |
| A review as soon as 30 bits are spent | 44 / 118 / 63 | A step of the latency had cost about 100 bits per quarter second |

- **Letting row 1 spend only 50 to 70% of its budget gained nothing.** We had expected row 0 to follow a quieter row 1 more closely. Row 0 needs the higher of both filters' delays, plus the hop.
- Polls at two thirds of the age instead of a third changed no median.
- **A reserve for the reviews starved the releases.** With questions stopping at 48 bits, an overload's changes of the delay held every release for 15 s. A question now needs only its own highest price, and reviews go first only after 30 bits of misses.
- A single outage of 2 s raised the delay to 2.9 s when bits were short. One sample now counts for at most 20 bits.
- **Covering every latency kept a lagging company from catching up.** Each shard's certifications waited for the other shard's delayed checkpoints, so the delays justified each other at 1.3 s.
  While its bucket is over half full, a filter now polls instead, the sooner if a collection's window is half full.
- A period with several short misses counted as one, so the delay rose late. Counting its actual price saved 60 to 100 bits in the first 25 s. Rising to the highest regret, instead of 85% of it, saved 90 more but cost 4 ms.
- A model-written review found that the review's running time, up to 1.5 ms with 450 collections, preceded the socket write of its tick. It now has its own timer, and no logarithm in its inner loop.

## On 352 machines

In the first run at 40,000 tx/s, row 1 certified in 6.8 / 16 ms and had a delay of 21, and row 0 one of 32. The filters spent only 1.9 to 2.8 of their 5 bit/s at a balance of 915,
since those machines' tail was lighter than the model's. That build lacked the high price of the next section.

In a longer run the delays ratcheted up, from 25 and 36 ms to 35 and 57 within 45 s, while the filters spent 1.2 bit/s at a balance of 870. The price followed only the balance, which takes a minute to rise.
It now anticipates that rise while a filter spends under half of its budget. That changes no figure of the model by more than 3%, and has not run on separate machines.
Anticipating at any rate below the budget lengthened the healthy median by 4 ms.

In [the model of the full topology](full-size-model.md), ten seconds of the peak had a firewall stage of 69 / 126 and 65 / 142 ms with two seeds, against 51 / 92 and 54 / 116 with the earlier policy.
Row 0 rises in large steps to cover row 1's late releases, and takes over 10 s to fall. Falling at a regret of 20 bits instead of 35 did not change that.

## Light loads

The queueing model of `experiments/timingchannel` has one transaction per block. Cells are the firewall's median in ms, in five minutes after a warm-up of as long.

| Blocks/s | 1 | 5 | 20 | 50 |
|---|---|---|---|---|
| v0.4.0 | 17.1 | 18.8 | 21.2 | 22.9 |
| The first policy with a hard limit | 17.9 | 18.1 | 20.9 | 22.5 |
| Regrets, as first tuned at the peak | 18.3 | 21.6 | 26.3 | 29.1 |
| **With a high price of latency while the bucket is over 90% full** | 17.7 | 19.0 | 22.5 | 24.9 |

The first tuning left the buckets full, so it wasted the budget. **Up to 2 ms remain.** A higher price saved under 1 ms more, and dropped the delay of a collection whose every tenth block is slow, which then needed pairings.

## Overload

`TestBothRowsRecoverFromOverloadThatDrainsTheirBuckets` raises the latency to 6 s. Over 40 runs with ten seeds, from 6 s after the executors have recovered, the median release waited for 30 to 232 ms.
In two runs, both from 100 bits, one waited for 6 and 14 s. The earlier policy had 58 to 148 ms, and 7 s in one of 28 runs. **The overload still costs about 500 bits.**

## What remains

- A stall costs 17 to 25 bits, against the ideal 12. Which collections it hits is information, unless a punctual one may be held.
- Row 0 sits 10 to 15 ms above row 1, although its bucket stays nearly full. Row 1 could send at the time that row 0 names, which is public, but that needs a message and a defense against a faulty row 0.
- **A rival can still empty the shared bucket.** With 12 collections in which one block in 1,000 took up to 2 s, another partner's median wait was 188 ms and its longest 7 s, against 44 and 208 ms without them.
  The earlier policy had 544 ms and 3.7 s. A constant latency of 1 s now changes that median by 4 ms, where it had raised it to 1.1 s. An allowance for each group would confine the damage.
- With few bits a filter must spend less than it earns, so its delay is about twice as long until the bucket has refilled.
