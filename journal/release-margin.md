# Pricing the release delay by its margin

## The problem

On 352 machines [the delays by regret](release-delay.md) were 35 ms in row 1 and 57 in row 0, for certifications of 8 ms at the median and 22 at the p99, while the filters spent a quarter of their budget.
After a fault a delay took 10 to 16 s to fall. One partner could also empty the bucket, and its rival's replies then waited for 7 s.

That policy had been tuned on a model with Pareto stalls. If misses fall with the k-th power of the delay, a filter at the optimum spends 1/k of its price of latency. The model had k of about 2,
the real machines about 6, and row 0 more, since its ages lie closely around row 1's delay. The price of about 7 bit/s thus explains the 1.2 bit/s that we saw.

## Method

`BenchmarkReplay` in `internal/filter/deadline` replays 3 s of each of 32 real clusters at 40,000 tx/s through the schedulers of all four filters. It draws segments of 750 ms from one company's four clusters at random.
The replay is open-loop, has no late ticks, and repeats 12 s, so it lacks rarer stalls. The earlier policy's median is 37 ms in the maker's replay, and was 52 in the real run.

An evolution strategy and then ablations chose the constants, on four companies, the Pareto model, overloads, light loads and a trace of [the full-size model](full-size-model.md) with a starved executor. The other four companies were held out.

## Results

Cells are the firewall stage's median / p99 in ms, as the mean of four seeds. *Best constant* is the median with the shortest constant delays that stay within the budget, chosen in hindsight.

| Company | Row 1's certification | Best constant | Seconds 1 to 20: before; now | Seconds 120 to 300: before; now |
|---|---|---|---|---|
| maker | 7 / 17 | 31 | 33 / 38; 31 / 37 | 37 / 46; **33 / 43** |
| supplier-a | 8 / 17 | 27 | 30 / 34; 28 / 32 | 35 / 38; **30 / 34** |
| distributor-a | 6 / 13 | 22 | 25 / 31; 24 / 27 | 28 / 34; **26 / 30** |
| hospital-a | 13 / 107 | 133 | 83 / 161; 78 / 177 | 146 / 173; **127 / 216** |
| supplier-b, held out | 7 / 17 | 31 | 34 / 40; 30 / 36 | 40 / 46; **35 / 42** |
| distributor-b, held out | 7 / 21 | 34 | 37 / 44; 35 / 43 | 41 / 49; **38 / 45** |
| distributor-c, held out | 14 / 56 | 75 | 81 / 95; 71 / 96 | 100 / 109; **81 / 96** |
| hospital-b, held out | 8 / 25 | 56 | 55 / 76; 44 / 67 | 69 / 93; **61 / 93** |

**In the replay, the aim of 28 ms at the median is met in one company, and the best constant delays meet it in only two.** A miss costs about 10 bits, nearly all for saying which release it was, so the code has no slack on these machines.
A budget of twice the size would save 1 to 4 ms in the five quiet companies. The stage is row 1's p99.6, plus 8 to 11 ms for two hops, row 0's pairing, their own tail and the rounding.

| Case | Before | Now |
|---|---|---|
| The maker's replay from 6 s after 15 s of hospital-a's | 65 / 256 | 41 / 81 |
| Pareto model, 3 to 6 s after an executor's overload | 858 / 950 | 103 / 256 |
| Full-size model with a starved executor that a company needs: a private transaction, one run each, with other changes between them | 763 / 935 | 394 / 765 |
| Large values on real processes: seconds from the end of the backlog to a normal latency, one run each | 14 | About 2 |
| **Worse:** Pareto model from 400 bits, seconds 60 to 360, eight seeds: healthy; nodes killed and a slow executor; stalls of 350 ms | 52 / 86; 143 / 477; 74 / 356 | 50 / 112; 150 / 660; 84 / 433 |

With heavy tails the balance settles at 350 to 550 bits, about 150 lower than before, and three stalls in a row sometimes raise a delay to twice their length for a few seconds.

In one run on 352 machines at 40,000 tx/s, the stage took 28 / 35 ms, against 52 at the median before. The median delays were 13 and 21 ms, and the filters spent 4.4 and 2.8 bit/s.
Those certifications were faster too, at 5 / 11 ms, so the gain is not this policy's alone.

One shard ran on an idle 32-core virtual machine in steps of 7 s, alternating with v0.4.0 three times. Cells are a transaction's medians in ms.

| tx/s | 25 | 5,000 | 40,000 | 120,000 |
|---|---|---|---|---|
| v0.4.0 | 13.0, 13.1, 12.7 | 30, 26, 25 | 83, 71, 69 | 142, 113, 116 |
| This policy | 14.5, 13.7, 14.1 | 26, 26, 25 | 67, 69, 68 | 135, 143, 126 |

So the policy had caused the higher median at 40,000 tx/s. At 120,000 it still does: 3 to 7 s after that step, row 1's delay was 48 to 58 ms for a median certification of 28, against v0.4.0's 40 to 64.

## What each rule gains

The score is a weighted sum of the logarithms of all cases' medians and p99s, in which 15 points are about 10%. The earlier policy has 873 and this one 849. Differences under 3 are noise.
Each ablation ran on the version of its time.

| Rule | Without it |
|---|---|
| The price is on the logarithm of the margin, and not of the delay | 4 points after retuning the price. With the first constants, the maker's median after a noisy period was 82 ms against 40 |
| A wait beyond the median also has a linear price | 11 points |
| A review after 15 bits instead of 30 | 8 points |
| The assumed tail is heavier at a low balance | 6 points |
| The base follows a rising median slowly, and more slowly at a low balance | 5 and 8 points. Row 0 drained its bucket in an overload |
| A shrinking backlog counts less | 4 points |
| A near miss never justifies over twice the longest margin | The steady median with nodes killed was 136 ms against 116 |
| Two samples suffice for an outlier | 16 collections with rare slow blocks emptied the bucket |
| Two samples suffice at a low balance, and a low balance limits a fall | Holds of 18 to 20 s in 2 of 40 overloads |
| The shared delay has a ceiling above half of the balance | The first 3 s with a starved executor had a median of 573 ms against 300 |
| A near miss counts the mean rounding of its deadline | About 1 ms in the first minute |

These went without a loss: the predicted fill, the surplus price, the trend, both overshoots, the lower thresholds for initial, own and overloaded delays, the measured price of a period, and rising to 85% of the highest regret.

## What failed

- **Row 1 sends at a time that row 0 names.** With the best constant delays, starting row 1's clock at row 0's acceptance saved 0 to 4 ms, and 0 in five of the eight companies. Row 1's misses must still fit its own budget,
  and row 0 must still cover the way back. That does not justify a message, a defense against a faulty row 0 and a fallback for v0.4.0. Pricing the margin lets row 0 follow without one.
- **Row 1 tells row 0 its delay.** Not built. It would save row 0 about 50 of the 75 bits that it pays for each large rise. But an outward message's content would then depend on the inner side, against the firewall's invariant.
- A resolution of 1 ms saved under 1 ms, and would block the event loop more often.
- Counting a stall at its full price and requiring three of them, instead of capping each sample, lost 10 points: the delays rose to cover stalls that did not recur.
- Rising at once when all late releases have equal ages, as after a rise of row 1, changed nothing.
- Counting each age at the shortest delay that rounding would have covered saved 0.3 to 0.9 ms at 5 to 50 blocks/s, because both rows round to the same grid. That is about what a lone transaction lacks.
  It is not adopted, since it has no measurement on a quiet machine, and a sender then carried 6.1 instead of 2.9 bit/s in the 10 s of `TestDeadlinesCutTimingChannel`.
- Counting the mean rounding as part of every delay let a constant latency miss every time.

## Partners' debts

[The rule](../docs/internals/firewall.md#partners) gives one partner about half of the balance. Against a rival whose 12 or 60 collections aim at their own delays, the observer's longest wait fell from 9 to 26 s to under 40 ms.
The first four versions failed, two of them in a model-written review:

| Version | Failure | Rule now |
|---|---|---|
| A debt shrinks only by the refill | After an overload, an ordinary debt exceeded the balance, and held a partner for up to 43 s | Other spending shrinks it in proportion, and 64 bits are free |
| Deadlines need half of the debt, and polls all of it | The deadlines took the refill, and a late collection waited for minutes | One threshold, and a held collection's wait becomes its delay for free |
| Spending on a collection is a debt of all its members | A rival held the observer's own collection through one that both belong to | A collection omits the part that one non-member may have caused |
| Every partner has a debt | In `many-collections` under CPU overload, a spoke's spending was all one debt of its hub, and its replies waited for 9 to 19 s at a balance of 500 | A partner in every shared collection has none |

## Full windows

Two shards that wait for each other's checkpoints stop missing once their delays are equal. A lagging collection's ceiling used to rise as the bucket drained, so the delays differed, and the faster shard paid for polls.
With checkpoints of 1 KiB, the receipts per 20 s fell from 1,600 to under 100. With a ceiling that does not rise they stay at 400 to 700, against v0.4.0's 650.

## What remains

- Two lagging collections, of which one depends on the other, still spend about 15 bit/s until the buckets are empty. Polls every 256 or 512 ms and a lagging state that lasts for 3 s did not help.
- An executor sends 8 MiB of releases beyond those that have left. With large replies, each certification therefore arrives shortly before its deadline, whatever the delay is, and a long delay does not fall.
  If the window spans only 60 ms of blocks, near misses even raise it to 10 s, and to 6 s with the earlier policy. The ages should count from the time at which the window opened.
- A spoke's collections are all in its hub's group, so they never raise the shared delay, and each pays for its own. With 64 sparse ones and irregular latencies, a release waits for 9 s, and for 7 with the earlier policy. A partner without a rival should form no group.
- In a growing overload row 0 pays three times as much for each rise as row 1, which sees the latency approach its delay.
