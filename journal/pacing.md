# Block pacing

**Problem.** A block costs the same messages, signatures and pairings whether it holds one transaction or hundreds, and
most of that falls on filters and executors, which the leader cannot see. A fixed interval is either too slow for an idle
consortium or too costly for a busy one.

**Signal.** An orderer does see how long a delivered block takes to come back out of the firewall as a bundle. That
latency L rises when the tiers behind it are short of CPU. The minimum interval follows it.

## Measurements

`one-company` at 40,000 tx/s for 15 s, 4 shards on 44 two-core VMs, 20 million records. Local transactions, single runs
unless two are shown. Other changes landed between rows, so only the last three were timed alternately.

| Rule | p50 ms | p99 ms |
|---|---|---|
| Interval 2L, at most 250 ms | 757 | 3,159 |
| Interval L, at most 125 ms, and a quarter of that once the pool holds 256 transactions per shard | 572 | 7,459 |
| The same, after touching the VMs' memory once | 125 | 556 |
| The same, with the executor's log written back continuously | 96, 160, 87 | 166, 1,058, 143 |
| ... and executor values from 2 KiB in blob files (chosen) | 82, 85 | 185, 177 |
| ... or instead 128 transactions per shard | 68, 70 | 200, 232 |

- **2L was a wrong guess.** L includes the time to execute the block, which is proportional to the interval. Above half
  of an executor's capacity the loop diverges: the interval reached its limit, blocks took over 250 ms, and the overload
  rule rejected clients while executors were half idle. Shared collections keep 2L, because every member pays for their
  blocks, and the same cut-off applies to them.
- **128 per shard** lowered the median, but cost executors about a tenth more CPU and lengthened the tail.
- **Fresh memory is slow on these VMs**: 12 µs to touch a page for the first time, and the host takes freed pages back.
  File writes pay that through the page cache. Blob files cut an executor's writes from 23-29 to 17-21 MB/s, which a
  benchmark with warm memory had shown as no gain.

At 40,000 tx/s the stages had these medians, in ms: ordering 31, of which two syncs take 1 each; firewall 50, of which
preparation 10-17, shard section 2-4, exchange 1-14 and cross section 3-6. The exchange waits for the slowest shard, and
the processors of these VMs differed by a third.

## From latency to pressure

The rule above had three faults. The latency included the block's own execution. Its mean made every stall lengthen the next
intervals. And a leader saw only its own cluster, so idle companies sent small shared blocks to a saturated one.
The next rule followed the *pressure*: the median latency, scaled to an empty block.

The test bed had four companies of two shards on 88 VMs, with the load of one of Pinegate's largest clusters on each shard of the
first: 7,100 tx/s in all, 7 shared collections. One process changed its rule every 6 or 7 s. Figures are p50 / p99 in ms, of single windows.

| Private / shared interval | Blocks/s | Executor cores | Local | Cross-cluster |
|---|---|---|---|---|
| Fixed 5 / 10 ms | 454 | 1.05 | 297 / 2,181 | 81 / 1,207 |
| Fixed 10 / 20 ms | 400 | 0.96 | 88 / 501 | 74 / 451 |
| Fixed 20 / 30 ms | 274 | 0.79 | 66 / 120 | 62 / 118 |
| Fixed 30 / 30 ms | 256 | 0.87 | 82 / 142 | 65 / 130 |
| The old rule, twice | 175, 191 | 0.83, 0.79 | 75 / 146, 67 / 120 | 78 / 147, 68 / 117 |
| Pressure squared over 25 ms, twice | 222, 221 | 0.88, 0.84 | 64 / 158, 61 / 179 | 70 / 145, 66 / 146 |

With the executor's new pipeline, in four runs in which the old rule always came first:

| | Old rule | New rule, without the lower limit described below |
|---|---|---|
| Local at 7,100 tx/s | 71 / 121, 74 / 157, 77 / 147, 85 / 257 | 68 / 111, 68 / 132, 68 / 120, 94 / 270 |
| Local at 17,800 | 267 / 2,163, 166 / 471, 164 / 326, 252 / 615 | 2,497 / dropped, 231 / 814, 346 / 1,158, 373 / 5,589 |
| Cross-cluster p50 at 17,800 | 147, 129, 124, 129 | 120, 107, 102, 108 |

**The gain is small, and at saturation it is not shown.** The median falls by about 5 ms at the lower rate. At the higher rate,
which is past capacity, shared collections are faster and the private one is slower; the later window also inherits the backlog. On
352 machines, 80,000 tx/s had a local p99 of 406 to 752 ms against 6,407 before, but the executor and the SDK had changed too.
The requests to the leader were not measured by themselves.

- **Wrong guess: that waiting for intervals is most of the latency.** Ordering took 33 to 36 ms at any interval from 5 to 30 ms.
  It is nine hops with a round trip of 2.4 to 3.3 ms, where the model had assumed 0.57.
- **The square alone** gave the 2 ms minimum on a fast machine, and several times the blocks. The interval is now at least the pressure.
- **Without a limit by transaction count**, a saturated private collection drove the shared interval to 250 ms. Against a fixed 60 ms, that saved
  0.08 of 1.19 cores, and raised the p99 of ordering from 99 to 284 ms.
- **One rule for shared machines failed.** 352 nodes then filled 32 cores at any rate, so their weight is back; see `one-machine.md`.
- **Rejected: an interval of at least half the age of the collection's oldest owed block.** It was meant to enlarge blocks that queue for
  the exchange while cores are idle. On 352 machines, 80,000 tx/s completed 74,900 at a local p99 of 7,568 ms, in one run, against
  78,700 to 79,300 at 406 to 752.
- **Rejected: resuming admission while 250 ms of work is left**, instead of when the old blocks are gone. Offered 90,000 tx/s, two
  shards completed 42,200 and 50,200 with it, and 44,700 and 50,500 without, alternately. The SDK's window already does this.

**What the request reveals.** Its value is a median of times at which bundles left the firewall, which orderers and clients already
see, so a faulty executor gains no channel. Other members learn up to 4 bits twice a second about a cluster's load, which they could
estimate before from its latency. A member with f+1 lying orderers in one cluster can hold its shared collections at 250 ms.

## From pressure to cost

The pressure included the network. It therefore lengthened the intervals of a cluster with idle cores, and a
shared machine needed a rule of its own. The interval now follows a utilization that each orderer computes from the
blocks, batches and transactions that it delivers; `docs/internals/protocol.md` has the rule. The latency remains only as a guard for
machines that are far slower than the model.

- **The first model ignored batches,** charged 750 µs per block, and closed three batches per interval. One cluster at 5,000
  tx/s then made 139 blocks a second, and an orderer's machine used 1.03 cores for 2,243 socket writes a second. With four
  shards the orderers saturated; see `availability.md`.
- **With 250 µs per batch, 1 ms per block and one batch per interval,** four shards made 93, 76, 47 and 32 blocks a second
  at 20,000, 50,000, 80,000 and 110,000 tx/s, in single runs.
- The constants are not calibrated at run time, and the shared intervals have not been measured on the full topology.
