# Orderers that lack CPU time

## Problem

On shared machines, about a tenth of the nodes lose 30 to 70% of their CPU time, and which ones do so changes by the minute. [Traces of 132 machines](certification-tail.md) showed what that costs
a private collection. Cells are median ms after the leader's proposal, over 3.5 s.

| The seat's orderers lose, in cores of two | Between proposals | The leader has the notarization | Its best peer has it | A follower has the block |
|---|---|---|---|---|
| 0.12 (the leader), 0.01, 0.04, 0.42 | 8.0 | 5.3 | 4.0 | 7 to 13 |
| 0.86 (the leader), 0.04, 0.21, 1.24 | 30.9 | 21.1 | 12.1 | 22 to 29 |

In the second row a local transaction waited 13 ms for its batch and 51 for its block, against 5 and 19. That leader stayed, because the comparison of round trips ignores the f slowest peers,
and so took the leader itself for the reference. Origins that lost 0.5 to 0.7 cores ordered in 37 to 39 ms, beside peers with 23 to 27, and kept their clients.
Replacing a killed leader was no problem: the commit gap was 190 to 370 ms.

## Method

`experiments/stalls` simulates four companies of four shards, whose orderers pay for each event and message. Figures are the median / p99 in ms of one company's transactions, averaged over four seeds.
The simulator does not combine socket writes, and its clients avoid slow origins by a fixed list. **None of these changes has been measured by itself on separate machines.**

## What each change gained

| Change | Setting | Before | After | Decision |
|---|---|---|---|---|
| A peer's jitter is compared with the best peer's | A quarter of the orderers, the leader among them, stall 60% of the time; local | 52 / 100 | 44 / 78 | Kept |
| The reference omits a disconnected peer | The leader is killed, and its successor then stalls half of the time; local, two seeds | 49 / 122; 47 / 152 | 45 / 110; 42 / 100 | Kept |
| An origin sends its availability vote at once | All stall 10% of the time; local | 32.8 / 69 | 31.2 / 68 | Kept |
| The same | With an orderer of each cluster down | 37.0 / 84 | 34.5 / 79 | |
| A voter also sends a small private block to a second follower | All stall 10% of the time; local | 32.8 / 69 | 33.2 / 68, with 4% more messages | Dropped |
| A leader subscribes to announcements only if it needed them in 6 of the last 16 blocks | The same; reads of a pair of companies | 36.0 / 90 | 41.8 / 84, with 0.7% fewer messages | Dropped |

The first change took one seed from 68 / 146 to 32 / 56. In another it replaced no leader, which takes f+1 voters that are much better.

A follower's late block delays its own delivery, but hardly a receipt, since the filters take the block from the first orderer. The simulation has one collection with rare reads, and `pinegate` has 46.
Announcements per read would save more messages there, but they add a round trip to the slowest class of transactions.

The SDK's margin for a slow origin was 15 ms. It is now half of the reference, from 4 to 15 ms. `TestOrdererWithShortStallsIsAvoided` shows the effect, which was not measured on nodes.

## Wrong guesses

- **That the excess over the lowest round trip measures stalls.** It gave 34 / 58 in the first row, but a lasting change of the network's delay looked like stalls for a whole window. Consecutive differences do not.
- **That a round trip includes the measuring node's own stalls,** so that a prompt faulty peer could not make an equally slow leader look bad. A ping starts when its sender runs, so it includes only a part.
  With three equal orderers and one that never stalls, the leader was replaced in 9 of 12 seeds. Compared with the voter's own timers too, it was replaced in none.
- **That 32 samples suffice.** With a margin of 1.5 ms, they replaced an equal leader in two of three seeds.
- **That releases were lost after stalls.** The simulator had reordered a paused host's messages.
- **That returning nodes slow the others.** In `experiments/leaderkill` the p99 rose to 0.9 s at their return, but only while they shared the others' cores. With a core of their own, it did not rise, in one run with one company.

## A starved voter that every quorum needs

On 352 machines, one cluster lost its leader and then needed an orderer that had lost 1.06 of its two cores. Its company had a commit gap of 4.8 s and dropped 16,000 transactions, against 1.1 s and none with v0.4.0.
Three terms in a row ended after 1.3 to 2.1 s. The other two voters' timeouts do not include a peer's lateness, and the starved one joined their complaints. Each new term added reports, an opening block and repeated offers to its work.

Such a voter now waits for its own timeouts. In a simulation, it ran for 60 ms between stalls of 100 to 300 ms, under 500 tx/s. Cells are the terms in the 8 s after the kill, and the p99 in s.

| Seed | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Before | 2; 0.6 | 5; 5.5 | 5; 0.5 | 7; 4.8 |
| After | 1; 0.6 | 1; 4.4 | 1; 0.5 | 1; 3.5 |

**That removes the leader changes, and not the overload.** In seeds 1 and 3 the voter never worked off its backlog, and the longest gaps were 2.6 and 1.7 s, against 2.6 and 2.7.
In seed 1, blocks grew to 1,100 transactions, and the simulated clients retried over 1,000 a second, far more than the SDK would. The starved voter verified each copy.
It also got 1,375 availability messages in the first second, against 417 in seed 2, since overdue batches are voted to every voter. The credit window admits seconds of load while ordering stalls, and nothing bounds a block by what the slowest needed voter can check.
The run on 352 machines has not been repeated.

## What stands in the way

After a fault, a private transaction of another shard than the seat's passes the slowest remaining orderers three times: for availability, notarization and finalization. It also waits for the previous notarization.
On real processes, with such an orderer stopped 90% of the time in each cluster, the median rose from 143 to 294 ms, and the worst p99 of 5 s was 737 ms, in one run. Only fewer rounds of votes would lower that.

Two slow executors of one shard still hold all shards, since block h+1 reads the results of block h's cross section. Sending its values earlier needs execution by key.
A leader could instead put a cross section in only every second block, which would delay every cross-shard transaction by half a period. That was not tried.

## Equal orderers that stall

With three orderers that each stall for a quarter of the time, two voters found the leader slow by chance within 20 s in 6 of 100 seeds, by any of the three measurements.
The margin of the round trip and of the stalls now grows by twice the voter's own jitter, and that of the jitter is 3 ms instead of 2. That leaves 2 of 200 seeds.
