# Limits that did not grow with the shards

**Problem.** One company with eight shards completed four times the rate of one shard, and one shared collection had a calculated limit of 200,000 tx/s.

## What did not scale

| Part | With eight shards at 325,000 tx/s, by calculation | Change in format 5 |
|---|---|---|
| A block had at most 4 MiB, and did not wait from 2 MiB | 146 MB/s need 35 to 70 blocks a second, each with a fixed cost at 88 nodes | The limits count the largest shard section and the cross section. A block has at most 16 MiB |
| The checkpoint window was 64 MiB of all sections | It held 0.45 s of load, against 2.4 s with one shard, and executors synced nine times a second | The same count. No filter holds more than with one shard |
| The seat verified every cross-shard signature | 16,000 a second, beside its own shard | [The origin's cluster certifies the batch](../docs/internals/batches.md#cross-shard-batches) |

In the simulator, a backlog of 128 MiB on four shards, with 80 ms between the voters, drained in 1.1 s instead of 4.2.

## The seat

On a 32-core virtual machine, `one-company` with eight shards completed 68,000 tx/s, of which 3,400 were cross-shard. A follower then used 0.15 cores, a voter 0.31 and the leader 0.40.
Client signatures were 40% of each. Two runs on five cores then offered only cross-shard transfers, 5,000 a second, to eight shards:

| Milliseconds of CPU time per second | Voters verify | The origin's cluster certifies |
|---|---|---|
| The four voters | 143 to 167 | 76 to 101 |
| The mean follower | 32 | 39 |

The seat's excess over a follower fell from 24 to 10 µs for each cross-shard transaction. Most of the rest is the delivery of the cross section to 28 followers. Every executor still decrypts and plans it, for about 12 µs each.

| Option | Why not |
|---|---|
| f peers of the origin send the voters unsigned notices | One verification less, but 28 further messages at each voter for each block. A vote already goes to the leader |
| A voter sends the cross section to one follower of each cluster, which passes it on | A quarter of the seat's bytes, but a further hop for every block, and the repair of faulty relays |
| The same certificates in a shared collection | No member relies on another's check, so each member's lane would have to receive the batch first. That adds a hop and the [reports' cost](lane-relays.md#options-that-were-not-built), and the cross-shard target of 6,000 tx/s holds without it. At that rate, 14 µs each are 0.08 cores of a voter |

## On separate machines

With those three changes, c7f25b43 ran `one-company` with 8 million records on machines with two cores, in steps of 8 s.

| Run | One shard, tx/s | Eight shards | Ratio |
|---|---|---|---|
| 1, in which a generator lost most of its CPU time | 75,700 | 272,000 | 3.6 |
| 2 | 70,000 | 286,000 | 4.1 |

**The target of five is missed.** We had expected the seat to be next, but the busiest orderer's process used 0.83 cores. The executors set the limit, in three ways:

- **The cross section.** By their profiles, 10,000 cross-shard transactions a second cost each executor 0.14 cores, beside 0.46 for 24,000 of its own. That alone allows a ratio of 6.1.
- **Unequal machines.** The same blocks took 0.80 to 1.39 cores. Eight shards run at the pace of the slowest cluster's second executor, and one shard at that of an average cluster's.
- **Lockstep.** Every block makes each shard wait for the slowest. At 350,000 offered tx/s, the median executor waited 23 ms for the exchange after a section of 11, and 0.45 of its cores were idle.
  The leader kept proposing every 32 ms behind a queue of 380 ms, because the pacer took a large block's fixed cost for negligible.

During a backlog, [a block now holds 96 ms of batches](../docs/internals/flow-control.md#pacing). The batches keep their period: a longer one would fill a block in the middle of a burst, and make its sections more unequal.
This has not run on separate machines. In the model, with eight shards whose executors stall 20% of the time, one run of each version offered 140,000 tx/s:

| Median latency in each second, ms | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| At most 32 ms | 341 | 488 | 888 | 1,182 |
| 96 ms during a backlog | 341 | 488 | 803 | 838 |

Executing a shard section at a higher priority than the preparation of later blocks might help too: it needs about 3.5 ms of CPU time, and took 11. That was not built.
