# Slow relays, and the messages of lanes

**Problem.** [On 352 machines](flow-lanes-trial.md), lanes made dependency reads 180 to 306 ms stale at the p99, against 6 without them, and added 580 messages a second to every orderer.

No announcement or stored height lagged. A read is ordered at the height that its own company has, and that company's commit waited for reports. Each batch enters a member through one relay, and every block
has batches from all 16 relays of a member, so a member was as slow as its slowest orderer. Nothing repaired that before 250 ms, and a relay that was late by less was never replaced. The quorum needs only six of eight members, so the others confirmed writes meanwhile.

## Method

The simulator ran 8 members with 4 shards, f=1 and g=h=0. An orderer had two cores, and a message cost its sender 100 µs. Six orderers were stalled 60% of the time, for 15 to 150 ms at once.
A member's *lag* runs from a block's first delivery anywhere to that by f+1 orderers of a cluster. The figures compare versions, and predict no real latency.

## Results at 10,000 single-shard tx/s

A cell has three seeds. Each row includes the earlier ones.

| Change | Median latency, ms | p99 | p99 of the lag | Messages/s per orderer |
|---|---|---|---|---|
| Before | 102, 106, 95 | 243, 238, 226 | 173, 88, 115 | 1,137, 1,198, 1,104 |
| A lane fetches what its voters miss after 20 ms, and the origin then replaces the relay | 86, 84, 89 | 162, 135, 141 | 3, 4, 4 | 1,018, 1,053, 1,028 |
| One batch per origin and block, at 48 ms instead of 32 and 80 | 59, 60, 58 | 125, 108, 117 | 2, 3, 2 | 727, 732, 726 |
| The first relay and report of a burst wait 1.5 and 6 ms | 60, 59, 58 | 151, 119, 118 | 2, 2, 2 | 603, 612, 597 |

The third row also includes a [rewrite of the pacer](flow-control.md), which was not measured apart. In [the model of the full topology](full-size-model.md), with three of the maker's orderers stalled 60% of the time,
the first change lowered the p99 of staleness in `dependency-reads` from 29 to 5 ms, in one run each.

## Other loads

Each figure is one run.

| Load | Before | After |
|---|---|---|
| 50,000 single-shard tx/s: median / p99; messages/s | 86 / 347; 1,418 | 65 / 163; 691 |
| 3,600 cross-shard tx/s, which a threshold of 64 MiB/s left with the leader, and one of 48 does not: median / p99; MB/s of the busiest orderer | 129 / 184; 31 | 61 / 123; 12 |
| The first second after a step from 300 to 50,000 tx/s, in the model of the full topology, once an origin with a backlog uses its lane without waiting for delivered blocks | 363 / 616 | 143 / 255 |

A faulty relay that names other origins now costs each block about 25 ms. Its first block took 190 ms, because a fetch discarded the response from a peer's first connection.
A follower seemed to send a large cross-shard batch twice over a slow link. That was the simulator, which did not count a message that waited for a first connection as pending.

## Faulty relays

| Fault | Before | Change | After |
|---|---|---|---|
| A relay omits one follower and its own reports | Never replaced outside the leader's company | A voter that asks its lane to fetch tells the origin who has reported. The origin ignores that if its relay is among them, so a lane with other slow orderers rotates no relay | Replaced |
| A relay in the leader's company invents batches of 300 KiB in all origins' names | 90 to 180 ms for every write | Reports name the relay, and the leader distrusts it as it would an origin. That alone gained nothing, since no proposal carried a large body. The leader now sends it to one voter of each member, unless a link is busy | 11 to 18 ms, after one block of 120 to 140 |

## Limits of one collection

Each row is one simulated run of about a second, with executors that take no time. It shows whether the protocol has a limit of its own.

| Members and shards | Offered tx/s | Median / p99, ms | Blocks/s |
|---|---|---|---|
| 4 x 4 | 150,000; 250,000 | 65 / 125; 62 / 113 | 28; 42 |
| 3 x 4, in three sites 60 ms apart | 60,000; 120,000 | 200 / 271; 201 / 255 | 15; 15 |
| 45 x 2, in three sites 60 ms apart | 5,000 | 197 / 259 | 15 |

None of them saturated. By calculation, the protocol's limit is one block of 4 MiB for each notarization, about 60 MB/s between those sites. With 45 members an orderer sent 1,700 messages a second, and the busiest 37 MB/s.

In the model of the full topology, `one-company` had a p99 of 532 ms at 25,000 tx/s with one shard, and of 442 to 625 ms at 125,000 with eight, both with a growing backlog. The model does not pack submissions,
and its shard saturates at under half of the real rate, so that ratio of five is no result. Its busiest node was an orderer, with 1.9 cores against a mean of 1.1.
We guessed that checkpoints limit eight shards, since a header counts the bytes of all of them. Counting only the largest section changed nothing there: the median at 150,000 tx/s was 532 ms instead of 554.

## Options that were not built

| Option | Why not |
|---|---|
| Origins send to all orderers of the lane | Four times the bytes between companies, and 31 messages per batch instead of 10 |
| Two relays in each cluster | Twice the bytes between companies, all the time |
| Voters fetch the body after 20 ms instead of 100 | A voter cannot tell a slow relay from a lane that is busy verifying, and would then take over that lane's work. A follower knows whether it has the body |
| Followers tell origins which peers answer pings slowly | It takes a second to notice, and misses single stalls. The notices of missed batches move origins off a slow relay anyway |
| The lanes of a lagging member fetch its backlog | The seat does not verify certified blocks, and its link carries several times the 25 MB/s of 50,000 tx/s. On a limited link, both would fetch the same bodies |
| A lane verifies cross-shard batches for the seat | At 3,600 tx/s that saves a voter an estimated 0.06 cores, at 24 µs for three of four signatures. The 250 reports that it would receive each second cost half of that, and a hop. `pinegate` has no cross-shard transaction in its largest collection |
