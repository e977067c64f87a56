# Leaders and relays by measured speed

## Problem

Only timeouts of 100 ms and more replaced a leader or a relay. On separate machines, a leader that sent 40 ms late tripled the
median latency and kept the lead.

All figures below are virtual time from `internal/sim/scenarios/speed*_test.go`, seed 0, with round trips of 2 to 3 ms and no
CPU cost. They show what the protocol waits for, not what machines achieve. Clients avoid the slow orderer. "Now" is the commit
that added the round trips, before blocks ordered digests.

| p99 in ms, from 3 s after the fault | k=1, at 834a111 | k=1, now | k=3, at 834a111 | k=3, now |
|---|---|---|---|---|
| No fault | 27.9 | 22.7 | 33.0 | 32.1 |
| The leader sends 40 ms late | 185.9 | 23.1 | 185.6 | 33.0 |
| The leader is stopped for 90 of every 100 ms | 304.0 | 22.8 | 205.4 | 33.0 |
| Another voter (k=1) or a relay (k=3) sends 40 ms late | 29.8 | 23.4 | 147.0 | 33.1 |

The fault-free gain at k=1 is all-to-all voting by itself. At k=2 it gives 33.2 to 29.0 ms, for 119 messages per block instead
of 35. At k=3 it would take 275 instead of 59, so relays stay there.

With eight consecutive leaders silent at k=8, the slowest transaction took 2.6 s, and now takes 0.48 to 0.55 s. Each cluster has
already found its orderer slow when that one's term begins.

## Options

| Option | Why not |
|---|---|
| Lower the leader timeout | It is absolute, so it ends every term when all nodes are slow or far apart |
| Let the leader choose a successor from reported speeds | Reports can lie, and two faulty orderers could pass the lead between them. Skipping a slow successor costs one round of complaints |
| Ping every voter | Round trips to different sites are not comparable, and each orderer would ping over 100 peers |
| Only pings | A faulty leader answers them promptly |
| Only turnaround | It needs several batches per collection, and most shared collections have few. It cannot tell which successor or relay is slow |
| Pings within a cluster, and turnaround (chosen) | |

## What failed

- **One turnaround window for all batches.** A leader could fill it with its own batches and order those promptly. One window of 13
  per sender then took over 3 s to fill at 60 tx/s. It is now 5 late samples of 8.
- **Adding the round trip to the allowance once.** When every link became 20 ms slower, a committee with relays replaced its leader,
  because its votes take three round trips. The allowance now grows by three times the increase.
- **Forwarding samples under the plain leader timeout.** With slow workers the block interval approaches that timeout, and honest
  leaders were replaced. The timeout now includes the interval.
- **Backing off only at the voters that complained.** The leader and the voters that joined did not count the term, so the two
  lowest counters lagged, and 30 s had 8 or 9 terms. Every voter now counts every term.
- **The removed leader became a relay.** The next term's default relays have the same index, so a faulty leader kept delaying votes.
- **Overlooking the relays of large batches.** With 4 KiB documents at k=2, one late voter still took the p99 from 32 to between 53
  and 68 ms, since origins kept choosing it. Voters now name their slow peers to those origins.
- **Treating the leader as one machine among equals.** On 44 virtual machines near their CPU limit, a fault-free run had five
  leader changes in 20 s, all by round trip: whoever led was the busiest, and the backoff alone only spaced the changes. A second
  slow leader in a row is now tolerated. The simulator, which has no CPU cost, could not show this.
- **Leaving it to origins to ask for new availability votes.** A peer that learned of the new leader after the origin did ignored the
  request, so a handover cost 224 to 260 ms instead of 53. Each orderer now repeats its votes when it learns of the change.

## Healing

No protocol timer needed a change for a healed partition. Every stream and vote resumes when its link comes up, and all shards
answered within 330 ms of that after a partition of 10 s. That held only because all links returned at once: see [fault-tail.md](fault-tail.md#healing).

## Requested intervals

On 352 virtual machines without a fault, the collection of all members changed its leader seven times because of the turnaround. Only
the leader received the busy clusters' requests for a longer interval, so a quiet voter allowed it about 8 ms. The simulator
reproduces this with one cluster that requests 80 ms: three leader changes in 14 s, in each of three seeds.

| Option | Result |
|---|---|
| Always allow 80 ms | Not built. A faulty leader could add that much to an idle collection |
| The leader states its interval | Not built, for the same reason. Requests are unsigned, so it can prove nothing |
| Send every request to every voter | Not built. With 8 members it is 32 times the messages |
| Send a request to every voter when it rises, and every 4 s | Chosen. The same runs have no leader change, and a leader that adds 160 ms is still replaced. By calculation, a steady request costs 5 times the messages with 8 members |

The run on virtual machines was not repeated for this change, so other causes may remain.
