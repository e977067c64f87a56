# What a block costs

**Problem.** In v0.2.0, a block of `smoke` cost each cluster about 20 ms of CPU time, whatever it held. The target was a third of that, on half of the cores.
**It is missed:** the changes below and [the log tail](vote-log.md) give 13.7 ms, against 17.5 for v0.2.0 in the same runs. The pacer spends that gain on more blocks, so the nodes still use 17 cores.

## The roofline

Counts are per block and cluster, averaged over the voting and the following clusters of `smoke` at 1,000 tx/s. Socket writes and releases are from the nodes'
counters, and the other counts are estimates from the protocol. Two thirds of the blocks have a release.

| Operation | Least cost, µs | 4 orderers | 4 filters | 3 executors |
|---|---|---|---|---|
| A socket write, with its read and one wake-up | 20 | 39 | 20 | 10 |
| A sync | 125 | 6 | | |
| An Ed25519 signature | 12 | 6 | | |
| An Ed25519 verification | 25 | 25 | 8 | 6 |
| A BLS share | 240 | | | 2 |
| Combining unanimous shares | 75 | | 1.3 | |
| A pairing | 700 | | 1.3 | |
| **Sum, ms** | **4.5** | **2.2** | **1.6** | **0.8** |
| Measured at 422e48a, with the transactions, ms | 14.2 | 6.9 | 4.0 | 3.3 |

A private transaction crosses 13 links and waits for three syncs and two pairings, counting the client's.

The unit costs are those of hot loops. A node instead runs for about 100 µs after each wake-up, with cold caches: a verification then takes 40 µs, and a
message about 50. In a `perf` profile of 10.4 ms per block, BLS had 22%, Ed25519 14%, sockets, polling and TLS 21%, handoffs and the monitor thread 7%, disks and Pebble 8%, and
allocation 8%. No function in the remaining 19% reached 1%.

## Each change by itself

One company with two shards, at 20 to 70 tx/s, with two Go processors per node. Each variant ran beside its baseline, on the same four cores of a busy AMD EPYC virtual
machine, and every history passed. A cell is one pair, in ms per block and cluster.

| Change | Before, after | Decision |
|---|---|---|
| The log tail | 16.9, 15.4 | Kept |
| A timerfd instead of Go's timer. A filter no longer polls for a millisecond before each tick | 13.8, 13.0 | Kept |
| A timer slack of 1 ms for the runtime's monitor thread only | 14.4, 13.3 and 14.5, 13.7 | Kept |
| That slack for every thread | 14.4, 13.0 and 14.5, 13.4 | Rejected: the scheduler sleeps before it moves a job to an idle thread, so jobs can start 1 ms late |
| The program mapped as huge pages | 12.9, 12.6 | Kept. It needs a kernel that supports `MADV_COLLAPSE` on files |
| The heap as huge pages on a shared machine | 13.4, 13.0 | Rejected for its memory. A node with its own machine already has them |
| One sync per round, bodies written beside it, and up to four client signatures verified on the loop | Orderers: 7.3, 7.1 | Kept. The three were not separated |
| The loop blocks in a raw `epoll_wait` for up to 8 or 100 ms, instead of parking | 12.8, 14.1 and 13.9, 15.0 | Rejected. The probable cause is that the runtime keeps preempting it |
| Delayed TCP acknowledgements | 13.9, 14.1 and 12.7, 12.9 | Rejected. They saved only 3% of the segments |
| One Go processor, as a bound on removing every remaining handoff | 14.2, 12.9 | Rejected: a compaction or a snapshot would stall the loop for 10 ms at a time |

The kept changes other than the log tail also ran together, on `smoke` with 32 cores, alternately. The host's interference hides part of the difference.

| Version | Local p50, ms | Local p99, ms | CPU per block, ms | Node cores | Wait for the host, s |
|---|---|---|---|---|---|
| The log tail only | 67, 51, 40 | 98, 93, 62 | 17.8, 15.7, 14.1 | 19.9, 18.3, 17.0 | 11, 27, 0.4 |
| All, at 422e48a | 34, 66, 37 | 52, 130, 57 | 14.2, 16.0, 14.3 | 17.2, 16.7, 17.1 | 6, 79, 14 |

`BenchmarkFlood` ran in the same runs, with the probe as receiver, three floods, two leads and 3 s each. Its 18 estimates were 0 to 0.7 bit/s before the timerfd, and 0 to 2.1 with it. The
three above 0.1 were all with messages of 512 KiB. Such short runs cannot tell that from noise. An ordinary timer [carried over 130](timing-channel.md#the-precise-timer).
An independent model-written review read the timer and the group commit, and found no lost wake-up and no overlap of flushes.

## Rounds across collections

We expected that a node which handles all collections in one round would pay for its wake-ups, writes and syncs once. A loop already drains its input before it
writes, but at 200 blocks per second it rarely finds two blocks at once. `experiments/blockcost/aligned-rounds.patch`, against 115d145, forces them together.
These are single runs of `smoke`, slowed to 120 tx/s and blocks every 160 ms so that it fits four cores. A cluster has three or four collections.

| Variant | Socket writes per block | CPU per block, ms |
|---|---|---|
| Each collection has its own phase | 116 | 18.2 |
| All leaders propose at the same time | 112 | 17.1 |
| Orderers also write to filters only four times per interval | 99 | 15.4 |

The guess was wrong. Different leaders and committees use different links and finish at different times, and signatures are not shared. A longer interval saves far
more for the same latency. Alignment was not kept.

## The votes of two members

Most collections have two members, whose eight voters sent each other 112 votes per block. That was over half of an orderer's socket writes, and on
[separate machines](separate-machines-latency.md) a write costs about 250 µs. These runs had two companies with one shard, and about half of the clusters' blocks were shared.

| Route of a vote | Votes per block | Further hops per block | Orderers' writes per block and cluster | Their CPU time, ms, in two runs |
|---|---|---|---|---|
| To every voter | 112 | 0 | 64.7 | 10.5, 10.8 |
| To both relays | 40 | 2 | 46.4 | 10.0, 10.1 |
| To the own relay, which forwards | 28 | 4 | 44.6 | 9.7, 9.8 |

The second route is kept, but only from a block interval of 32 ms, where two hops within a cluster are a small part of the latency. Below that, no single voter can delay a block. Its latency on separate machines was not measured by itself.
An independent model-written review read the change. It noted that the first relayed block may have a silent relay, which costs one relay timeout. An announced
interval lasts 10 s, which limits how often the route changes.

## Deferred writes, and a comparison with v0.2.0

`experiments/blockcost/deferred-writes.patch`, against 36e10b26, lets an orderer's streamed batches and acknowledgements wait up to 5 ms for the next write on a busy link. These are
alternating runs of `smoke` on 32 cores, with passing histories. The host withheld 8 to 12 cores, so every figure is worse than above.

| Version | Local p50, ms | Local p99, ms | CPU per block, ms | Cluster blocks/s | Node cores |
|---|---|---|---|---|---|
| v0.2.0 | 241, 183, 183 | 502, 289, 278 | 36.1, 23.4, 22.9 | 343, 554, 574 | 12.4, 12.9, 13.2 |
| 4f0b533 | 118, 173, 97 | 214, 280, 195 | 18.9, 28.6, 16.6 | 750, 393, 886 | 14.2, 11.2, 14.7 |
| With deferred writes | 111, 128, 93 | 190, 202, 153 | 18.5, 18.0, 16.6 | 734, 779, 905 | 13.6, 14.1, 15.0 |

In the two comparable pairs, deferral saved 1 to 4% of the TCP segments per block and 0 to 2% of the CPU time. It was not kept. Its lower latencies
are within the spread of these runs, and deserve a repetition on a quiet host.

## Wake-ups, counted

`experiments/blockcost/count.py` gave these averages per block and cluster at b4cd2ba, on `smoke` with 1,200 cluster blocks a second. A lone transaction causes
exactly one block, so there are no empty or trailing blocks to remove.

| | 4 orderers | 4 filters | 3 executors |
|---|---|---|---|
| CPU time, ms | 6.5 | 4.1 | 3.4 |
| Messages | 44, of which 15.5 votes and 10 deliveries | 31 | 9 |
| Socket writes | 36 | 20 | 9 |
| Context switches | 58 | 16 | 22 |
| Verifying other nodes' Ed25519 signatures, in % of all CPU time | 7.5 | 3.1 | 2.2 |
| BLS, likewise | | 4.0 | 2.5 |
| Sockets, TLS and polling, likewise | 14 | 10 | 5 |
| Disks and their code, likewise | 10 | | 1.5 |

In a private collection alone, 20 of the executors' 27 switches were handoffs to jobs, or the runtime's monitor thread. A sync of an orderer cost about ten: three waits for the disk, and seven for the
scheduler and the monitor. Pebble writes its log on a goroutine of its own.

The next runs had one company with two shards, at 50 tx/s. Each variant ran beside its baseline on a busy 32-core machine, once, with a passing history.

| Change | Before, after, in ms per block and cluster | Decision |
|---|---|---|
| An executor runs one job per round on its loop, and a standby takes over the loop after 1.5 ms | Executors: 4.5, 3.8, with 27 and 16 switches | Kept |
| The log tail through the kernel's asynchronous I/O | Orderers: 5.8, 5.3 | Rejected. Part of that moves to kernel threads, which the figure omits, and tools that trace or delay `fdatasync` would see no sync |
| One Go processor; with asynchronous I/O too | 13.1, 11.3; 10.5 | Rejected again. Switching the count with the load would need a notice before every long job |
| The heap as huge pages, faulted in at the start; faulted in on use | 13.1, 12.4; 20.8, 20.7 | Rejected: 12 GiB for 66 nodes; no gain |
| A timer slack of 8 ms for the monitor thread, at 200 tx/s | 14.4, 13.9 | Rejected: two blocking calls would then stall a loop for up to 16 ms |
| No heap ballast, and `GOGC=200` | 13.1, 13.2 | Rejected |
| Relays for two members at every interval, in one shared collection | 15.6, 14.6 | Rejected. The simulator's separate machines showed a median 2 to 3 ms higher, also when CPU time is plentiful |

On `smoke` and a machine of its own, the first and the last row together gave 14.0, 13.8 and 13.5 ms, against 16.2, 14.1 and 14.2. **We had expected 9%, and got 3%.** Busy nodes already shared those wake-ups.

Two syncs were examined on paper, and stay. Without the one before a finalize vote, a restarted voter could not report until it knew whether its last block was notarized, and
one silent voter could keep it from learning that. Without the one after a shared commit, a power loss would make a delivered block depend on the partners' votes again.

## Fewer blocks on small shares of a machine

The pacer's cost model assumes two cores for each node, and a node of `smoke` has half of one. `experiments/blockcost/core-share.patch`, against d1e74cf, scales the fixed costs by that
ratio. These are alternating runs on a quiet 32-core machine, with passing histories. The last two rows are at 8f21a2f.

| Version | Local p50, ms | Cross-cluster p99, ms | Node cores | Cluster blocks/s | CPU per block, ms |
|---|---|---|---|---|---|
| v0.2.0 | 81, 70, 59 | 129, 101, 94 | 18.7, 17.3, 17.5 | 977, 987, 1,058 | 19.2, 17.5, 16.6 |
| Without the patch | 36, 30, 26 | 75, 69, 58 | 16.7, 17.0, 16.3 | 1,203, 1,244, 1,258 | 13.9, 13.7, 12.9 |
| With it | 28, 27, 27 | 125, 126, 128 | 10.4, 10.2, 9.5 | 564, 573, 570 | 18.5, 17.8, 16.6 |

The two rows imply about 10 ms for each further block, and 4.5 cores for the transactions and timers. **The patch is not kept.** It still misses half of the cores, and it doubles the
cross-cluster p99 to free cores that nothing else needs. Voters on large machines would also find a leader on a small one slow, since each judges it by its own interval.

## Deferring the redundant messages

On 352 machines at 40,000 tx/s, the median orderer made 2,970 socket writes a second, and its kernel used 0.47 cores, as much as its process. It sent 1,088 deliveries a second.
Of the eight that a block's filters get, six only let a filter notice a late source. The attestations of a finalized private block do the same for a follower.
With `experiments/blockcost/deferred-redundant-writes.patch`, against bfcf63a, those wait for their link's next write, as do periodic acknowledgements, announcements and gossip.

| Rule | Orderers' writes per block, at 48 and 155 blocks/s | CPU time on one machine | Decision |
|---|---|---|---|
| No deferral | 33.1, 29.5 | 18.4, 14.2 ms | |
| Up to 20 ms after the message | 28.8, 23.7 | 18.6, 14.0 | Rejected. On an idle link a timer's wake-up replaces a write in a burst, and a filter replaced a silent source 20 ms later |
| Until 16 ms after the link's last write | 32.3, 25.0 | 0 to 2% more | In the patch. Not merged, since no gain is measured |

On one machine a write in a burst is nearly free. **Question for separate machines:** how much of their CPU time does deferral save, and what does it do to latency?
**It is still open.** On 88 virtual machines with 354 blocks/s per cluster, the patched median orderer made 2,572 writes a second, and its machine used 0.95 cores. That history passed, but
the baseline's generator missed its start time, so there is no comparison. The patch has passed the simulator's tests and a model-written review.

**Safety.** Only the time of a write changes, and the order on a link does not. No link to a client or another company defers, nor any link of a filter or an
executor, so no timing that a rival or the outside of a firewall sees gains an input. With a silent source, one filter gets a block up to 16 ms later than before, until it
has selected another. Each filter's first source never defers, and those of a row are distinct, so no single orderer delays a whole row. A follower notices a late stream up to 16 ms later.

## What would close the gap

The roofline of 4.5 ms uses the costs of hot loops. A third of v0.2.0's cost would need every node to stay within half again of those, although each runs for 100 µs at a time.
Removing every handoff reaches 10.5 ms. The rest is the protocol: 65 writes, about 40 verifications and a pairing in each filter of row 0.

## Review of the executor's inline jobs

An independent model-written review read the handover of the event loop, and found no second owner and no lost wake-up. A stale alarm can only cause an early handover, and a job that is still queued at a stop is lost as in a crash.
