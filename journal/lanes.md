# Lanes for shared collections

**Problem.** On 352 machines, 10,000 writes a second to a collection of eight members had a p99 of 3.6 to 3.9 s, while private collections completed 200,000 tx/s.
The 32 busiest orderers were exactly that collection's voters. Nearly every batch went to the leader, which verified it and sent its copies only with the proposal.
A slow notarization therefore made the next block larger and slower.

**Choice.** [Lanes](../docs/internals/lanes.md): each member's cluster of a shard verifies and stores that shard's batches, and reports them to its own company's voters.

## Options

A prototype without repair measured these costs at the busiest orderer, per transaction, with 4 members and 2 shards at 8,000 tx/s on eight cores. Each cell has two runs.

| Option | CPU time, µs | Bytes sent | Why not |
|---|---|---|---|
| v0.4.0 | 46; 44 | 1,462; 1,561 | |
| Origins send every batch to all seats | 50; 45 | 2,349; 1,708 | Every voter still verifies and stores everything |
| Only the origin's company verifies | 31; 30 | 4,118; 2,201 | It needs a certificate, and two orderers of one company could then change every member's records |
| Lanes with reports | 28; 27 | 498; 613 | Chosen |
| Lanes with a quorum's certificates | Not built | | An estimated 83 MB/s of proposals at the leader, with eight members |

## Decisions

| Decision | Alternative | Reason |
|---|---|---|
| A voter that lacks reports fetches the body itself. [Later](lane-relays.md), it asks its lane first | It asks its lane to fetch the body | That fallback is needed anyway for a stopped lane, so one mechanism repairs everything. The price: a member that has missed a period catches up through its seat, at the rate of one cluster |
| A stored height replaces reports for a certified block | A restarted voter fetches all bodies | It would fetch the other shards' batches of its whole outage. A test counts none |
| A forged recovery batch voids no report | Voters refuse it, as in a private collection | Partners do not have a follower's key. Voiding on any such batch would let one orderer starve every lane |
| A backfill accepts omitted bodies, and readiness waits for the lanes' heights | Refuse such pages | The anchor arrives before the log exists, and an honest peer may have only the digests |
| A peer names a body by its digest | By its index in the block | Voters now store different parts of one block. The index stayed only an optimization, so it was removed |
| Relays and reports leave at once, and then at most every 3 and 4 ms | A fixed delay, as in the prototype | A lone large batch need not wait |
| The busy threshold is a rate in block time | Bytes per block | It does not depend on the block interval, and a follower that catches up measures the same value |
| Cross-shard batches of a busy collection go from the origin to a relay in each seat | Lanes divide their verification | Every cluster executes them, so every seat needs the body anyway. Dividing the verification is not built |
| A voter other than the leader waits 40 ms before it fetches an offered batch | It fetches at once | An offer overtakes the reports. In the second after a leader's failure, fetches fell from 1,970 to 1,101, and the p99 from 422 to 361 ms |

## Results

These are from the simulator, with 8 members, 4 shards, its CPU model of two cores and one seed. They compare the routes and predict no real rate.

| Load | Format | Median and p99, ms | Cores of the busiest orderer |
|---|---|---|---|
| 10,000 single-shard tx/s | 4 | 163; 217 | 0.48 |
| | 5 | About 90; 150 | 0.14 |
| 3,600 cross-shard tx/s | 4 | 128; 182 | 0.37 |
| | 5 | 88; 142 | 0.25 |

With real processes, 4 members and 2 shards at an offered 8,000 tx/s, the busiest orderer used 14 µs and sent 511 bytes per transaction, against 30 µs and 1,455 bytes in v0.4.0. That is one run each, on four saturated cores.

## Wrong guesses

- **Announcing a suspect origin's batches 100 ms before proposing them** kept the bodies off the leader, but voters then timed the leader on that delay. An origin that omitted the leader's member replaced two honest leaders in 3 s.
  The leader now sends those bodies itself, unless the delays implicate more than f origins of a cluster.
- **A fixed 30 s of that distrust** also hit an honest origin whose relay was faulty, long after it had replaced the relay. The period now starts at 2 s and doubles.
- **A push no longer cancels a fetch.** Without lanes, the relayed copy ends a voter's fetch of an offered batch. With lanes the voter gets only reports, and saturated uplinks carried 1.29 times the needed bytes.
  Closing the fetch on the reports brought that to 1.09 to 1.12, against 1.11 in format 4.
- **Treating every recent block as possibly pushed** made a member behind 1 Mbit/s wait three copy times before it fetched a block of 1.8 MB. Only a block whose proposal has arrived can be.
- **The existing tests of limited links all had one shard,** and so used no lane. Running them with two found the last two faults, and a panic on an ancestor without its bodies.
- **The genesis header has no sections,** so deriving the shard count from it disabled lanes for the first block.
