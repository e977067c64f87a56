# Runs on 352 machines

Commit 45a33cc, on 352 two-core VMs with 8 GiB each and six 8-core load generators. In single runs, 40,000 tx/s had a local
p50 / p99 of 67 / 431 ms and a cross-cluster one of 66 / 234, and 240,000 offered completed 124,000. The first four sections are
about those runs. The others are about commit d5b4515, whose figures are in [earlier-runs.md](earlier-runs.md).

## The largest company's executors set every limit

At 40,000 tx/s the time from a delivery to its bundle had a median of 17-25 ms in every cluster. Its p99 was 30-42 ms in five
companies, 50-65 ms in two, and 195-219 ms in the maker, whose executors hold 155 million records each.

| Maker's executor, p50 / p99 ms | Preparation | Queue | Shard section | Exchange | Cross section |
|---|---|---|---|---|---|
| Range over the 12 | 8-28 / 86-631 | 0-10 / 168-299 | 1-2 / 15-45 | 0-4 / 50-79 | 0-1 / 10-40 |

Each used 0.7 to 1.0 cores for about 4,500 transactions and 330 blocks per second, and the machine's tunnel and kernel
took up to half a core more. The profile is flat: signatures 18%, record reads 20%, opening 10%, share signing 9%, writes
8%, the event loop 14%. One sample showed 14% steal time. The p99 was 431 ms in the first run after preloading and 136 to
159 ms in three shorter runs later, which suggests cold memory (see `pacing.md`); that was not isolated.

The analytical model predicted a latency of 86 ms at 40,000 tx/s, and of 150 ms at 200,000.
It was wrong about capacity: an executor pays about 70 to 100 µs per
transaction on these machines, not the 42 of the benchmark, and small blocks of 20 shared collections on top.

What would raise the limit, by expected gain:

1. Pace shared collections by the *slowest* member's load. A leader sees only its own cluster, so a lightly loaded company
   keeps sending small blocks to the maker. Their fixed cost is about a quarter of the maker's executors' time.
2. Store a block and sign its releases off the serial stage. Every shard waits for the slowest at each exchange, so the
   executors were at half of their cores when their queues grew.
3. Read less: the genesis is cold, and each miss costs a 4 KiB block, a system call and fresh memory.

## Overload is safe, but unfair to early arrivals

Offered 240,000 tx/s, the consortium completed 124,000, and the history passed. But some transactions of the 80,000 tx/s
step waited 81 s, until the load stopped. The probable cause is that the SDK rations retries after a rejection, and sends new
transactions at once. It should hold new ones back while older ones wait.

## A failed check that was the schedule's fault

The first run of `dependency-reads` failed the check: readback transactions had positions below those of the first
arrivals. A fixed schedule had reset every node for the next run while the readback was still running, so the ledger
really had lost its writes. The timestamps of the entries showed it. The run was repeated once, and passed.

## Measuring a commit gap

The summary's "longest commit gap" is over all collections, so it stayed under 11 ms while single collections changed
leaders. The slowest transaction of the fault phase bounds a collection's gap from above, and is reported instead.

## Memory on virtual machines

Measured on the test bed of `pacing.md`, in single runs on noisy hosts. None of these is isolated from that noise.

| Change | Result | Decision |
|---|---|---|
| Huge pages for the heap, with the block cache capped at 192 MiB in both | Page faults 4,600 to 100 per second. At 17,800 tx/s the local p99 was 814 and 1,158 ms, against 5,589 and dropped | Kept |
| Faulting that memory in at the start | Local p99 of the first two windows at 7,000 tx/s: 110 and 94 ms, against 174 and 144. The host was also quieter | Kept; it costs 1 GiB in an idle executor and 256 MiB in other nodes |
| Twice as many Go processors as cores, in executors | Overloaded, 1.17 and 1.23 cores in use against 1.09 and 1.02. No clear change in latency | Kept |
| The same in orderers and filters | No visible change | Rejected |
| Preloading without the external sort | 15 GiB no longer needs 30; the VMs had 24 | Kept |

The first comparison of huge pages looked far better than it was: the runs shared a seed, so the earlier run had warmed the
page cache for the later one (1,600 against 30 disk reads per second). The guests evict idle page cache, and a cold read takes 0.26 ms.
Two shards sustained about 18,000 tx/s cold and 22,000 warm. Later runs have their own seeds.

## The second series

The median at 40,000 tx/s is unchanged, and the p99 is no better than the short runs of the first series. Most filters had one core
instead of two, and steal time was far higher: up to a whole core, against one sample of 14%. The test bed met the bound once, with
94 / 89 ms over 12 s, so the two series do not compare the code.

The tail is uneven. In one window of 12 s, the private collections' p99s in descending order of load were 156, 81, 301, 126, 288,
246, 326 and 107 ms. The four worst companies each had an orderer that lost over 0.8 cores, but so had the best. Which nodes
led was not recorded, so slow leaders remain a hypothesis.

From 80,000 tx/s the largest company's executors used 0.8 to 1.1 cores while blocks waited 100 to 240 ms in their queues. Its own
throughput then *fell* as the offered rate rose, and the total grew only through the smaller companies. Longer intervals did not help;
see `pacing.md`. Preparation had a p99 of up to 14 s on the slowest executor of a shard, which the other two mask.

## Congestion collapse at the seat

With 8 shards, from 72,000 tx/s, ordering took 0.7 to 2.3 s and executors were mostly idle. The seat's orderers used up to 1.6 cores,
over half in the kernel and the tunnel. The code has three amplifiers, and the traffic counters showed the last directly:

1. An origin sends an overdue batch again, whole, to voters that hold it.
2. Each voter forwards it to the leader, and then complains.
3. A follower whose source is late takes every block from all sources: 40 MB/s per orderer instead of 20.

Admission looks at the executors' backlog and at the outbox's size, but not at its age. This is not fixed. With one of the seat's
orderers losing a third of a core, it began at 32,000 to 48,000 tx/s. A leftover generator of a void run was also retrying then.

One attempt rejected clients once an origin's oldest batch had used three quarters of its timeout while others still committed.
It was tried on one shared, busy machine, with the seat's four orderers pinned to one core, in one run each. The unchanged code held
33,000 tx/s under overload and so did not collapse there; the change held 19,000 at three times the machine's load. That shows nothing, and it was dropped.

## Mistakes in the method

- Two 8-shard runs are void, and failed the check. After the collapse they drained for longer than the schedule allowed, and the next
  run's reset emptied their nodes. Their generators also ran on beside the third runs at 1, 2 and 4 shards and the overload runs.
- In the first pause, each orderer chose from its own view whether to stop, and two of one cluster did. That exceeds f, so its
  collections stalled for the whole 6 s and 13,230 arrivals were dropped. The rest of that history passed. Later pauses used a fixed list.

## The separation and fault run

Commit 2e2ec15 recorded this run, which predates v0.1.0. The network dropped every packet between non-adjacent tiers.
Every node started with its checks on, and passed `cordon net verify --checks allowed,non-adjacent`.
`pinegate.json` (records x0.01) then ran at 5,400 tx/s for 162 s through three faults: one company cut off for 25 s, a
10 s power loss of one orderer, filter and executor in every cluster, and a power loss of all 352 machines, 256 first. A power loss
discarded unsynced writes. All 1,038,929 transactions got receipts, and the history passed `cordon bench check`.
