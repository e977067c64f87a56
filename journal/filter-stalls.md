# A filter's own stalls

## Problem

On 352 virtual machines the firewall stage took 45 ms, of which the executors needed 5 and the network under 10. A hypervisor stops such a machine
for milliseconds at a time. A release that arrived during a filter's stall was verified after it, and counted as a miss. The budget allows one miss in
2.5 s, so each filter's delay grew until it covered nearly all of its own stalls. Row 0 had to cover row 1's delay and then its own stalls, so every reply
waited for two stall margins, although the other filter of each row was usually running.

## The rule

While the deadline of any block with a delay of at least 8 ms lies ahead, a filter runs a *periodic tick* at every multiple of 4 ms. If one fires at least 2 ms late, a *pause*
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

A release skips one pause at most, so a filter whose every tick is late still sends.

An independent model-written review swept 14 stalls against every arrival time of a share, and found no uncounted choice. It noted that a pause
lengthens a stall's visible effect by up to 6 ms. A receiver further out, which cannot probe, therefore sees a stall more easily than before, but never
more than a neighbor does, and the budget assumes a faulty neighbor.

## On separate machines

**Question.** Which events cause the misses on virtual machines: the filter's own stalls, its links, or the executors? How much do pauses gain there,
and which rules of the budget then set the delay? One machine has no independent stalls, so it cannot answer this.
