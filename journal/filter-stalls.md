# A filter's own stalls

## Problem

On 352 virtual machines the firewall stage took 45 ms, of which the executors needed 5 and the network under 10. A hypervisor stops such a machine
for milliseconds at a time. A release that arrived during a filter's stall was verified after it, and counted as a miss. The budget allows one miss in
2.5 s, so each filter's delay grew until it covered nearly all of its own stalls. Row 0 had to cover row 1's delay and then its own stalls. We guessed that these
two margins were most of the stage. **That holds in the simulator, but [not on real machines](#on-separate-machines).**

## The rule

While the deadline of any block with a delay of at least 8 ms lies ahead, a filter runs a *periodic tick* at every multiple of 4 ms. If one fires 2 to 176 ms late, a *pause*
lasts from its due time until 4 ms after it fired. Every permitted release time within the pause moves to its end, **whether or not the release is certified**.
A release that is not certified by then is a miss as before, and so is one that was due before the pause.

## Why it reveals nothing

[An earlier note](waits.md#not-built) rejected this, because an inner neighbor's traffic can make a tick late. That is true, but it is no new channel.

1. The due times of periodic ticks follow from the accepted blocks and their delays, which the outer side can compute.
2. An outer neighbor can already see when each of those ticks fires: it sends a probe before it, and the answer leaves at that tick.
   `BenchmarkFlood` measures exactly this, and the precise timer narrows it.
3. Pauses are a function of those times alone. The outer side can therefore still compute every due time, and still learns only which releases missed it,
   and by how many permitted times. The meter counts all of those.

A sender that can stall a filter thus gains no choice from the pause. It hides a share that arrives at any time before the pause ends
(`TestPauseHidesWhetherShareArrivedBeforeStall`). The lateness of a tick that a certified release has requested is never used, since whether that tick runs
depends on the inner side. A pause starts at the periodic tick's due time and no earlier, so it never excuses a miss that the outer side has seen.

A release skips one pause at most, so a filter whose every tick is late still sends. The first version had no upper limit. A clock that stepped
an hour ahead and was corrected then left a pause of an hour, which held every release (`TestCorrectedClockLeavesNoLongPause`). A longer stall now causes counted misses, as it did before pauses.

An independent model-written review swept 14 stalls against every arrival time of a share, and found no uncounted choice. It noted that a pause
lengthens a stall's visible effect by up to 6 ms. A receiver further out, which cannot probe, therefore sees a stall more easily than before, but never
more than a neighbor does, and the budget assumes a faulty neighbor.

## In the simulator

`BenchmarkStalls`, one seed. Cells are the private collection's p50 / p99 in ms, and the bit/s that a row counted.

| Time stalled | 0 | 5% | 15% |
|---|---|---|---|
| Without pauses | 24.7 / 32; 13.5 | 38.3 / 59; 15.8 | 70.9 / 106; 16.0 |
| With pauses | 24.7 / 32; 12.2 | 28.6 / 50; 16.3 | 42.2 / 76; 16.0 |

A recovery time of 2 or 6 ms, or letting further stalls extend a pause, moved the median by under 2 ms. Periodic ticks raised a filter's context switches per block
from 19 to 28, so only delays of at least 8 ms get them.

## On separate machines

**Question.** Which events cause the misses on virtual machines: the filter's own stalls, its links, or the executors? How much do pauses gain there,
and which rules of the budget then set the delay? One machine has no independent stalls, so it cannot answer this.

**Method.** Four companies of `pinegate` with two shards and all 15 collections, on 88 virtual machines with non-adjacent tiers cut. Filters had one core, other nodes two, and
the generator eight. The load stepped from 1,750 to 14,000 tx/s, for 30 s. Shared intervals were shortened to give the 400 blocks per second of the full topology.
Other tenants took a median of 0.1 to 0.2 cores of an orderer, and up to 1.1. `experiments/stalls/trace.patch`, against 8bc0756, recorded every release and stall.
The variants alternated, and all of them ran periodic ticks, whose cost is therefore not in the comparison. **No history passed its check;** see below.

| Local p50 / p99, ms | Run 1 | Run 2 | Run 3 | Cross-cluster p99 |
|---|---|---|---|---|
| Without pauses | 84 / 134 | 78 / 247 | 85 / 132 | 151, 282, 138 |
| With pauses | 87 / 133 | 88 / 235 | 91 / 176 | 159, 253, 200 |
| Also a private interval of 4 ms / (1 - u) instead of 3 ms / (1 - u)² | 78 / 129 | 91 / 248 | 84 / 140 | 198, 248, 150 |

Neither change shows a gain here, and the pacer was left as it was. The first 2 s after the step had a local p99 of 123 to 274 ms, which is within the range of the later windows.

To remove the noise, a temporary program replayed the traces of four runs through the real scheduler, first row 1 and then row 0. For one run it gave 25.8 and 40.2 ms for the rows' medians,
where the machines had 25.7 and 40.5. Times run from a block's acceptance in row 0 to its release by the row's faster filter, weighted by transactions.

| Replayed policy | p50 / p90 / p99, ms | Bits per filter in the first 37 s | Decision |
|---|---|---|---|
| Without pauses | 38.6 / 56 / 143 | 509 | |
| With pauses; the base of the rows below | 37.2 / 55 / 129 | 502 | Kept |
| A recovery time that grows with the stall | 35.8 / 54 / 153 | 496 | Rejected |
| No surcharge for blocks in flight at the last miss, unless the delay is near its limit | 37.1 / 53 / 78 | 629 | Rejected: it leaks more, and failed `TestDelayRecoversWithinTenSeconds` |
| No surcharge only for an isolated stall | 36.9 / 55 / 131 | 518 | Rejected |
| At most 100, or 64, bits of surcharge per stall | 37.1 / 55 / 125, 36.8 / 56 / 116 | 510, 524 | Rejected |
| **At most 40 bits** | 37.0 / 54 / 77 | 545 | Kept. It has not run on these machines |

## One stall multiplied the delay

In the runs with a p99 of about 250 ms that we traced, one company's firewall stage rose to 110 to 180 ms for 6 s. A stall makes every block in flight miss, in
several collections. Those misses counted as a burst, at up to four times their bits. They now share one limit of the surcharge.

**Safety.** Every revealed bit still raises the costs as before. A surcharge only speeds up the adaptation: it enters the reserve, and is granted again later.
The long-run account is therefore unchanged, and the limit depends only on acceptance and send times, which the outer side knows. The price is a slower adaptation, of
43 bits per filter at a start. In the queueing model, the p99 fell from 49 to 36 ms with 16 collections, **but rose from 155 to 183 ms at 94% of the maximum rate.**
The counted rates of its ten loads changed by -4 to +8%. The noiseless sender got 5.0 and 5.1 bit/s through one filter in one and eight collections, against 5.0 and 5.4.

## What sets the median

| Part, at filters with few stalls | ms |
|---|---|
| Row 1 has two shares: p50 / p99 / p99.9 | 4-6 / 16-22 / 23-36 |
| Row 1's delay, which is near that p99.5 | 20-29 |
| Row 0 has the first copy | 3 to 4 more |
| Row 0's verification: p50 / p99.9 | 1-2 / 6-9 |
| Row 0's delay | 34-40 |

Row 1's tail is the exchange between shards. In one cluster, blocks without a cross section had a p99 of 6 to 11 ms, and those with one 14 to 24. Three quarters of the private blocks
have a cross section, and their single-shard replies wait for it, since a block has one bundle. A finer or coarser grid and finer rounding moved the median by at most 1.3 ms.

- **Next:** a bundle of its own for the shard section should save about 10 ms for single-shard transactions. It changes the format, and costs a further signature and pairing per block.
- **Not built: execution before the commit.** By estimate it hides one round of votes, about 5 ms, and doubles the inward messages of orderers whose kernel already uses half of their CPU time.

## The failed history checks

Eight of the nine checks reported `real-time order`, at least once the unanswered readback lines were removed. The script had wiped and restarted the nodes, with the same keys, while the generator was still
retrying its readback, so a fresh ledger could answer. Every violation that we saw was a readback line with a low position, and the last run, after which nothing restarted, lacked only its
readback. Wiping and restarting one local cluster during the readback gave the same message. **That the script caused all violations is unproven:** we saw two lines of each check, and did not keep the histories.
The same code passed nine of nine checks of `smoke` on one machine.

## The timing channel

`BenchmarkFlood` with pauses, messages of 512 KiB, two leads and three runs of 10 s, on two cores per node: 0 to 0.6 bit/s with the probe as receiver, and 0 to 0.2 with the releases.
The earlier 2.1 bit/s came from runs of 3 s. All of these are far below the budget of 10, although the meter does not count them.

With pauses and the limited surcharge, the simulator's best encodings with jobs of 8 ms carried 2.0 and 8.2 bit/s in one collection, with the faulty filter in row 0 and in row 1,
and 2.9 and 9.2 in eight. [Before](waits.md#the-deadline-model), those were 1.5, 8.6, 2.1 and 9.9.

On real processes at e98167c, in three runs, a faulty filter of row 1 that withheld one release in 16 carried 3.2 to 6.4 bit/s in one collection, and 3.2 to 4.3 in eight (12 s each).
The flood of 512 KiB carried 0.4 to 0.9 bit/s to the probe, and 0 to 0.8 through the releases (10 s each). The other encodings were not repeated.
