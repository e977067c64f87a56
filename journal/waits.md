# The waits on a transaction's path

## Problem

On 352 machines at 10,000 tx/s, v0.2.0 spent 54 ms in ordering and 40 in the firewall. The network needs about 27 for both, and an executor 2.

## What each change gained

`experiments/stalls` simulates two companies on separate machines, with 250 tx/s in a private and a shared collection. Each machine stalls
independently for 1.5 to 40 ms, for about 0, 5 or 15% of the time. Cells are p50 / p99 in ms of the private collection, in seconds 15 to 30 of
one seed. Each row includes those above it, and the middle rows were prototypes.

| Change | No stalls | 5% | 15% |
|---|---|---|---|
| Before | 28.4 / 36.7 | 42.3 / 64.5 | 73.7 / 110 |
| Row 0 verifies at once, and row 1 waits at most 2 ms | 28.5 / 36.9 | 41.9 / 65.8 | 66.2 / 100 |
| The origin forwards the first copy | 27.5 / 35.3 | 40.1 / 62.4 | 69.6 / 106 |
| No sync between a commit and its attestation | 26.9 / 34.6 | 39.1 / 62.7 | 63.9 / 100 |
| As merged: also no attestation hop, a wait of 4 ms in row 1, and the rules below | 24.7 / 32.0 | 38.3 / 59.1 | 70.9 / 106 |

The last column is mostly noise: forwarding cannot lengthen a wait, yet its row is 3 ms slower. The deadlines had not settled either. The filters
counted 11 to 18 bit/s in every row, the first included, against a long-run budget of 10. On [66 real machines](separate-machines-latency.md),
the three prototypes together took the local p50 / p99 from 83 / 134 to 66 / 105 ms, in single runs.

On one quiet 32-core machine, `smoke` gave these local latencies in three alternating runs with passing histories. They also include the
[cheaper vote log](vote-log.md) and everything else since v0.2.0.

| Load | v0.2.0, p50 / p99 | After | Ratio of the medians | Cores |
|---|---|---|---|---|
| 10 tx/s | 18.1 / 25, 17.2 / 22, 15.8 / 23 | 13.4 / 19, 13.0 / 16, 13.0 / 18 | 0.76 | 1.0 to 0.8 |
| 1,000 tx/s | 87.6 / 137, 61.3 / 90, 61.9 / 93 | 30.0 / 47, 26.5 / 41, 30.5 / 47 | 0.48 | 17.8 to 17.1 |

**The goals of 0.6 and 0.4 are missed.** A block became a fifth cheaper, and the pacer made a fifth more of them, since a shorter notarization shortens its period.

## Delivery by finalization

The [rule](../docs/internals/protocol.md) reuses the field of the attestations, so filters, executors and followers changed in one function. Each verifies
2f+1 signatures instead of f+1. Followers still get attestations, which are how they notice a late stream.

- The closing blocks of an epoch are finalized and never enter the log. They must be empty, so empty blocks keep their attestations.
- An independent model-written review found that votes name another signing ID after a site's restore. The first version would have stored
  proofs that no filter accepts. The review of the forwarding found no fault.
- A commit record could wait a second for its sync, and a backup would have missed it. An idle voter now syncs after 40 ms.

## The deadline model

A miss raises each cost by its share of the delay, so the margin for stalls ended up in the costs per transaction. A rise of the load then multiplied it.
Costs rise within a second and fall by 3% per second, so the model should extrapolate low. The lowest cost was also 12.5 µs per transaction,
more than executors with enough cores need. The load's term now grows with its square root, and a transaction starts at 4 µs instead of 10.

| Prototype, with 3 µs and a plain square root | Before | After |
|---|---|---|
| Highest delay after a step from 5,000 to 40,000 tx/s, which settles at 22.5 ms | 45.2 ms | 25.7 |
| Queueing model, p99 with stalls; at 94% of the maximum; with 16 collections at 3,000 tx/s | 116; 184; 59 | 109; 147; 36 |
| Queueing model, p50 with 16 collections at 20,000 tx/s | 57 | 63 |
| Queueing model, tx/s under a lasting threefold overload in 1; 16 collections | 24,900; 28,400 | 21,600; 28,300 |

**The loss under overload in one collection is real, and not explained.** With the merged constants, ten offered rates completed 22,800 to 25,000 tx/s,
against 24,700 to 25,400 before. The virtual queue itself is unchanged.

After all changes, the simulator's best encodings with jobs of 8 ms carried 1.5 and 8.6 bit/s in one collection, with the faulty filter in row 0 and in row 1,
and 2.1 and 9.9 in eight. With an honest executor down, one collection carried 10.8. The noiseless sender with delays up to 140 ms got 5.0 and 5.4 bit/s
through one filter, in one and eight collections, against 5.0 and 5.3 before. The experiments on real processes were not repeated.

**Failed:** the plain square root. Its term was a twentieth of an idle cluster's delay, which slowed the first adaptation, and
`TestOmittedBodyDoesNotMoveRelease` saw one more miss. The term is now linear at a low load.

## The pacer

These start from the third row of the first table.

| Ablation | Private p50, no stalls; 15% | Shared p50 | Decision |
|---|---|---|---|
| None | 27.5; 69.6 | 38.9; 81.3 | |
| No rule on late timers | 27.5; 65.4 | 38.9; 77.6 | It now takes the median, which stalls in under half of the samples do not move |
| Also fixed intervals of 4 and 10 ms | 28.2; 71.6 | 30.8; 74.6 | Cost model kept: real machines were slower without it |
| Also no minimum of 1.5 notarizations | 26.7; 70.2 | 30.2; 74.7 | Kept, for the same reason |
| Only a shared block charged 4 times instead of 8 | 27.7 | 34.3, with 16% more messages | Kept: messages are what real orderers are short of |
| Only shared batches in phase with their blocks | 27.3 | 39.8 | Dropped |

**Wrong guess: that pacing sets the ordering time.** The simulator charges no CPU time, so it overstates the gain of more blocks, and even there it is small.
The cost model therefore still has fixed constants. The grace period for a bundle's second copy is deleted, since no client waits for it.

## Slow leaders and faults

Each rule was turned off in the scenarios with slow leaders. In two runs on the 66 machines, no voter reported a slow leader.

| Without | Result |
|---|---|
| The comparison of round trips | The turnaround still replaced late and mostly stopped leaders. An orderer that was catching up kept the lead |
| The turnaround | A leader that answers pings promptly raised the p99 from 23-44 to 100-279 ms |
| The tolerance for the work of leading | 5 leader changes in 30 s instead of 1 |
| The minimum of 5 delayed blocks | No scenario failed. The rule is for hundreds of idle collections, which they lack |

All four stay. A replaced leader kept complaining about an equally slow successor, since it never measures itself. With one more voter
that ended the term, in 4 of 70 seeds. It now assumes that it was an outlier, and none of them does.

`BenchmarkFaults` has two shards and no stalls. Cells are the private collection's p99 in windows of 3 s, of one seed; it was 31 ms before the fault.
Its clients avoid the faulty orderer, and its nodes return with little to fetch, so it shows only the protocol's timeouts.

| In every cluster | At the start | Later | After the end |
|---|---|---|---|
| An orderer (the leader), a filter and an executor killed | 35 | 40 | 34 |
| The same, paused | 535 | 37 | 34 |
| An orderer (the leader) 40 ms late | 109 | 37 | 34 |
| A filter of row 0 40 ms late | 33 | 33 | 31 |

## Not built

- **Execution before the commit.** On the 66 machines at 3,500 tx/s, an executor's p99 was 7 ms of a firewall median of 21, and most of it was the exchange between shards.
- **Excusing a filter's own stalls.** A filter could postpone all releases after a late tick, without counting a miss, and the other filter of its row would hide
  the wait. But an inner neighbor's traffic can make a tick late, so that would be a channel outside the budget.
