# The tail under slow, killed and returning nodes

## Problem

On 44 virtual machines, a mostly stopped leader tripled the p99, and so did killing a node of every tier. The simulator showed neither.

The first guess was a slow leader change, and it was wrong. In those runs one more voter lost 0.5 to 1.0 of its 2 cores to other
tenants. With the faulty voter gone, every quorum needed that one, and it also served 2 to 5 MB/s of blocks to the voter that lagged. In a later
run, the next term began 28 ms after a killed leader's connections were reset. No protocol hides two slow voters of four, but
the others can stop adding to their load.

## Method

`BenchmarkSlowOrderer`, `BenchmarkKillAndReturn` and `BenchmarkHealing` in `test/measure` inject the faults into real processes. On a shared
machine their noise exceeded the effect. A temporary build therefore logged each turn of an event loop that used more than 5 ms of its
thread's CPU time, by message type, which other load hardly changes.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A peer read 64 blocks, or signed 512 attestations, in one event, for each collection of a returning voter | 4 to 8 ms of CPU time each, at all three remaining voters | Small steps, and one rate per peer over all collections |
| A follower trusted its primary source once that was connected | In the simulator it lagged by 650 to 826 ms. Other followers hid that from the clients | Each late block renews the distrust |
| A follower's request for backup attestations expired after 5 s | The worst of 48 simulated p99 ratios was 1.35, and is 1.21 | It is renewed in advance |
| The slowest voter fetched blocks whose batches it held unverified | By reading. On the virtual machines it fetched 1 MB/s without any injected fault | A certified block takes unverified batches |
| A voter that alone found its relay slow sent every vote to all voters | By reading | One block, and then a backoff |

## Results on one machine

All 44 nodes of `one-company` and the generator shared an otherwise idle 32-core virtual machine, at 30,000 tx/s. The figures are of three
alternating runs. "After" has the first two changes, and other work of the same hour.

| Fault | Before (dd97bd2) | After (0bd0124; slow orderers 14e4f9d) |
|---|---|---|
| The leader, a client's orderer and a filter's source send 40 ms late: p99 ratio after 3 s | 0.62, 1.01, 0.97 | 1.10, 1.07, 1.03 |
| The same three are stopped for 80 of every 100 ms | 0.86, 0.96, 1.01 | 1.01, 1.04, 1.02 |
| A node of every tier and cluster is killed: longest gap, ms | 64, 112, 62 | 44, 92, 61 |
| p99 in ms without a fault | 177, 102, 107 | 109, 111, 104 |
| p99 in the worst 5 s of the outage | 148, 170, 121 | 107, 207, 112 |
| p99 in the worst 5 s after they return, 8 s later | 235, 149, 145 | 184, 154, 135 |

Both versions meet the bounds here, and the differences are within the noise. A node on this machine can borrow idle cores, so these
runs do not show what the changes gain on 2 cores.

## Healing

The simulator healed all links at one moment, and so found nothing. Real links return one by one within 200 ms. A vote that is repeated for the
first link is lost on the second, and then waits for a timer that has backed off. The table gives the longest time from the last link to the
last receipt in `TestBacklogDrainsSoonAfterLastLinkReconnects`, in ms.

| Repeated on a new link | Schedules | One company | Three companies |
|---|---|---|---|
| An origin's batches, to the leader | 12 | 722 | 574 |
| Also availability votes, and batches within the cluster | 64 | 286 | 727 |
| Also votes, the proposal, and certificates while a commit is due | 64 | 120 | 509 |
| Also the complaint, and certificates always | 160 | 97 | 370, and 575 after an unrelated change |
| The same, and a vote timeout asks the neighbors for certificates | 160 | 106 | 107 |

## Not built

- **Parallel fetches.** A voter on the virtual machines catches up at only 14 to 17 MB/s, with responses of 4 MiB and with smaller ones,
  since it has one request at a time. At 55,000 tx/s it gained 10 blocks a second on the log after a stop of 9 s. The leader was killed meanwhile,
  and the gap was 2.3 s. Asking three peers at once should shorten that exposure, but puts three times the load on the voters that every quorum needs.
- **Hedged submissions.** A killed orderer resets its connections, and the SDK resends at once. A second copy would take a position in the log.
