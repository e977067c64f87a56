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

Since [the limits apply to each shard](limits-per-shard.md), a block of four shards has up to 16 MiB.

**45 members with two shards in three sites** later ran in the model with its CPU costs, for one second at each rate, with one executor and one filter per cluster. Both runs began with an idle collection.

| Run | Offered tx/s | Median / p99, ms | Cores of the mean and the busiest orderer |
|---|---|---|---|
| 1 | 2,000; 10,000; 20,000 | 254 / 392; 274 / 344; 311 / 411 | 0.55, 0.81; 0.56, 0.86; 0.71, 1.00 |
| 2 | 40,000; 60,000; 80,000 | 527 / 1,483; 743 / 1,513; 936 / 1,546 | 1.02, 1.41; 1.36, 1.71; 1.52, 1.79 |

Every transaction got its receipt, but the second run changed its leader twice, and from 60,000 tx/s the latency grew. The limit is therefore about 50,000 tx/s: each orderer verifies half of the load and sends its own batches to 44 members,
and at 80,000 an executor needed 194 ms for each of seven blocks a second. More shards raise both limits.

## Catch-up

In the model, one of four members with four shards was stopped for 15 s at 50,000 tx/s. Its seat then fetched every shard's batches, at 25,000 tx/s, in about 170 concurrent transfers that waited for each other.
Its lanes keep the new batches only while it lags by under 1,024 blocks, or 48 s. By calculation it would have caught up after 30 s, and never after a slightly longer outage. We stopped that run after 4 s.

Now [the lanes fetch their own sections](../docs/internals/lanes.md#catch-up-and-recovery). The member gained 115,000 tx/s from its second second on, and had caught up after 10 s. Each figure is one run.
We had rejected this because the seat's link has room. The limit was the seat's fetcher, and not its link. A lane that cannot reach the partners costs one wait of 8 s each minute.

## Against v0.4.0

The scenarios of limited bandwidth ran in both versions, with the same seeds.

| Scenario | v0.4.0 | With lanes |
|---|---|---|
| Highest latency on a saturated uplink; behind a slow downlink, s | 1.98; 1.59 | 1.97; 1.59 |
| Bytes of five catch-ups, over the values' | 1.07, 1.11, 1.14, 1.10, 1.13 | 1.07, 1.07, 1.15, 1.05, 1.13 |
| MiB on a shared uplink after congestion, overload and a partition | 44, 91, 28 | 43, 91, 28 |
| Seconds to commit the backlog of congestion; of three partitions | 8.3; 7.5, 2.5, 2.5 | 8.3; 7.5, 3.3, 2.5 |

The one slower partition had 4% more bytes to commit. Real processes of `smoke` then wrote to its shared collections on a 32-core virtual machine, in three alternating runs of 5 to 7 s. A pair is the median / p99 in ms.

| Load | v0.4.0 | 48ac06e2 |
|---|---|---|
| 20 single-shard tx/s | 18.3 / 31; 17.1 / 29; 17.1 / 29 | 17.0 / 29; 16.0 / 28; 16.5 / 28 |
| 200 tx/s, of which 60% cross-shard | 31 / 52; 28 / 45; 29 / 45 | 29 / 56; 27 / 49; 36 / 79 |

At 200 tx/s **the p99 was higher in every run,** twice by 4 ms. The host withheld CPU time during the series, and we did not find the cause.

## Options that were not built

| Option | Why not |
|---|---|
| Origins send to all orderers of the lane | Four times the bytes between companies, and 31 messages per batch instead of 10 |
| Two relays in each cluster | Twice the bytes between companies, all the time |
| Voters fetch the body after 20 ms instead of 100 | A voter cannot tell a slow relay from a lane that is busy verifying, and would then take over that lane's work. A follower knows whether it has the body |
| Followers tell origins which peers answer pings slowly | It takes a second to notice, and misses single stalls. The notices of missed batches move origins off a slow relay anyway |
| A lane verifies cross-shard batches for the seat | At 3,600 tx/s that saves a voter an estimated 0.06 cores, at 24 µs for three of four signatures. The 250 reports that it would receive each second cost half of that, and a hop. `pinegate` has no cross-shard transaction in its largest collection |
