# Congestion collapse with large values

## The problem

On 44 two-core VMs, `workloads/overload/large-values.json` (256 KiB puts, 4 shards) completed 241 tx/s during a 10 s burst of
4,000 tx/s, and then about 100 tx/s for over a minute, with mostly idle machines. Ordering took 4 to 5 s at the median and
the firewall 100 ms. The term rose from 1 to 71, often every 450 ms.

## Causes

1. **A block that was full by bytes waited for the block interval.** Only 8,192 transactions ended the wait, and 4 MiB hold
   15 of these puts. Every node saw 8.2 blocks/s, which is the longest interval of 125 ms: a limit of about 120 tx/s.
2. **The pacer took transfer time for queueing.** It scaled a block's firewall latency by its transactions, of which a shard had
   about 4. A latency of 100 ms therefore set the longest interval, which kept the blocks full and the latency at 100 ms.
3. **Voters blamed the leader for the origins' backlog.** Full blocks could restart a batch's timeout 32 times, but 16 origins
   admit 8 MiB each, which is 35 blocks.
4. **A new leader inherited the used extensions,** and had one timeout, 425 ms, for all of the oldest batches.

The first guess was that the leader changes caused the low throughput. They cost almost nothing: the block rate stayed at the
pacer's limit. The complaints about speed were not the cause either, with 6 log lines in 71 terms.

## Changes

A leader with 2 MiB of unproposed batches does not wait. A block's bytes count at the pacer as one transaction per 2 KiB. Older
batches of the same sender earn a batch more extensions, and each term starts with all of them.

The two scenarios are in `internal/sim/scenarios/overload_test.go`. Times are virtual, with one seed. The simulator has
no bandwidth limit, so they show that the limit is gone, and not what real machines reach.

| Version | Burst with a 100 ms firewall: highest latency | Backlog with 80 ms between orderers: term |
|---|---|---|
| Before | 4.45 s | 2 |
| Full blocks do not wait | 0.23 s | 2 |
| All changes | 0.22 s | 1 |

The change for cause 2 has no measured gain by itself. It is meant to keep the interval short for the load that follows a burst.
Its 2 KiB come from the VMs: about 1 MiB per shard took 100 ms, and a nearly empty block 28 ms.

## Rejected without a measurement

- **Admission by the age of unordered batches.** A burst fills an origin's 8 MiB in about 130 ms, before any batch is old. The
  rule would also have left the limit of 120 tx/s, and rejected clients during every leader change.
- **A higher constant for the extensions.** It would lengthen censorship for senders without a backlog. It would also have to
  cover batches that fill blocks by their transaction counts.
- **An extension for any older batch of the sender.** A faulty leader could then limit an origin to one small batch per block.

## What remains

During the burst, orderers sent 25 MB/s of bodies inside deliveries, against none before it, and filters received about four
times the bytes that their shard executed. This is likely to be the next limit.

## Large reads

On the VMs, the backlog of `large-reads.json` at 10x took over two minutes to drain. It was checked again after the changes to the
client's window and the reply budget: one shard, 125 clients, 400 records, `GOMAXPROCS=2` per node, on an idle machine with 32
cores. The load was 3 s each of 155, 263 and 346 tx/s, and then 3,596 reads in 1 s. Each version ran three times, alternately, and every history passed.

| Commit | Log positions per receipt | Highest latency of the burst |
|---|---|---|
| 3db5bcf | 2.59 to 2.68 | 8.8, 11.2 and 11.3 s |
| 897fd97 | 1.54 to 1.62 | 9.2, 9.6 and 10.2 s |

Half of the reads are large and need one retry for their reservation, so 1.5 positions is the minimum. The wasted copies are gone,
but the drain is not measurably faster. It runs at about 350 tx/s, near the highest steady rate that was tried. That rate had a p99
below 190 ms, so the maximum is higher, and it was not measured.

### A limit on reserved results

Admission counted a read's own bytes and not those of its result, so a burst was admitted until the first block was 250 ms old. Blocks
then exceeded their reply budget, the client's window collapsed, and the executors idled while it grew again. An orderer now limits the
result bytes that its unanswered submissions reserve. These runs offered one shard 5,000 reads per second for 8 s, with
`GOMAXPROCS=2` per node on an idle machine with 32 cores, three times each and alternately. The histories were not checked.

| Limit per orderer | Completed tx/s | Cores of 3 executors | Light client's slowest read, ms |
|---|---|---|---|
| None | 425, 378, 328 | 4.0, 3.0, 2.7 | 1,086, 644, 563 |
| 8 MiB | 440, 566, 567 | 3.4, 4.3, 4.2 | 493, 478, 482 |

The 8 MiB assumed that a client uses f+1 orderers. A trace showed that it fills all four, so blocks still exceeded the budget
whenever the pacer lengthened the interval. The limit is therefore 4 MiB. On a busy machine that completed 185 and 210 tx/s, against 167 and 164.

## Backlogs that were the generator's

A burst of 256-key additions seemed to need 52 s to drain, with at most 2,000 transactions open. The generator drew all of them on one
goroutine, at about 370 µs each, and so was still offering the burst a minute later. It now uses more goroutines for expensive arrivals,
and the same run drained in 5 s. Both were single runs with 4 shards on a busy machine.

The two minutes of large reads above have a similar cause. The generator keeps 32,768 transactions open by default, whatever they
cost. `--max-open` shortens such a run.
