# The timing channel through the firewall

The honest row fixes every byte that leaves a cluster, but a faulty executor still influences when it leaves. A filter
used to send each release as soon as it was verified, and to answer each probe at once. A tick came first, and
[deadlines](#deadlines), a [precise timer](#the-precise-timer) and a [budget](release-budget.md) later.

## Encodings

`experiments/timingchannel` has the sender, the receiver and the commands. f=g=h=1; one collection is offered 500
transactions per second. The figure is the mutual information between known symbols and arrival times, times the symbol
rate. It is what these encodings achieve, not an upper bound, and the first two add up over active collections.

| Encoding | How |
|---|---|
| Phase, all executors up | The sender holds each release until the clock's phase spells a symbol. It can choose only between the faster and the slower honest executor |
| Phase, one honest executor down | The same, with any delay. A longer period carries more bits per release, but the pacer then makes fewer blocks |
| Flood | The executor sends row 1 2,000 messages per 4 ms, or none. A faulty filter of row 0 times the answer to a probe. It needs no release |

## Results, in bits per second

Simulator, with links of 0.05 to 0.25 ms and jobs of up to 1 ms; the best of 6 or 10 periods and alphabets, one seed.
"Skewed" puts the honest row's two clocks half a tick apart.

| Executors | Faulty filter | No tick | 4 ms | 4 ms, skewed | 8 ms |
|---|---|---|---|---|---|
| All up | Row 0 | 17 | 0 | 0 | 0 |
| All up | Row 1 | 92 | 10 | 48 | 0 |
| One down | Row 0 | 582 | 130 | 170 | 56 |
| One down | Row 1 | 589 | 136 | 205 | 60 |

Eleven processes on 4 cores of an otherwise idle AMD EPYC virtual machine; the range of three alternating runs of 4 s,
each the best of two encodings. Without the tick these encodings were not tuned, so that column is low.

| Encoding | No tick | 4 ms |
|---|---|---|
| Phase, all up | 0 | 3-8 |
| Phase, one down, faulty filter in row 0 | 97-134 | 71-75 |
| Phase, one down, faulty filter in row 1 | 130-155 | 31-41 |
| Flood | 182-207 | 165-186 |

| Latency in ms, same runs, one cluster | No tick | 4 ms |
|---|---|---|
| Lone transaction, p50 | 10.0-10.7 | 11.7-12.0 |
| Lone transaction, slowest of 79 | 12.7-15.4 | 14.3-15.2 |
| 5,000 per second, p50 | 18.0-20.5 | 21.3-22.0 |
| 5,000 per second, p99 | 33.7-38.9 | 35.6-61.5 |

## The tick

- Every outward message waits for a tick of the local clock, and the collections go in the directory's order. The order
  of n releases that arrive together carried up to log2(n!) bits without noise; a test shows that it now carries none.
- The period is 4 ms. Each row's tick is 2 ms after that of the row inside it, so with agreeing clocks a reply waits
  for one whole period at most. Otherwise it can wait for one per row. 8 ms would halve what remains of the phase
  encoding, but two rows could then add 16 ms to a lone transaction that takes up to 19 of its 25 ms.
- Sending when a batch is verified would show the verification time, which the sender controls. Verifying only at ticks
  would cost two periods per row. So the first batch after a tick starts at once, and the rest waits for the next tick.
  The CPU time that this saves has not been measured.

## The flood

The guess that holding the answers to probes would close the flood channel was wrong: it gained a tenth, as the table above
shows. The event loop postponed its writes by up to 0.5 ms while input kept arriving. A filter now writes as soon as a timer
has fired, which limits no input. `BenchmarkFlood` starts the flood at four times before the tick; these are the best of
the four, in bit/s, in alternating runs. Other work kept the load average at 100 to 350, and that noise lowers every figure.
The phase encodings and the latency were not measured again.

| Version | Three runs, load about 100 | Three runs of prototypes, load 180 to 350 |
|---|---|---|
| Writes wait for input | 91, 118, 191 | 75, 67, 91 |
| Write at the tick (chosen) | 70, 27, 66 | 25, 11, 9 |
| Also handle no input for 1.1 ms before it | | 15, 5, 16 |

The last version showed no clear gain over the second, and delays inward blocks, so it was dropped. It may win on an idle
machine. A read budget was rejected on paper: it must admit an honest executor's 80 KB per tick, and a burst of that size
just before the tick shifts it too.

## Deadlines

The figures above were too low. A better encoding needs no clock: the sender withholds its copy of a release, or sends it at
once, independently for each honest filter. The decoder gets the exact time from each block to its release. With eight
collections, the tick alone then passes 530 bit/s.

We had rejected a delay after the block on paper, because every reply would take as long as the slowest. What makes it usable is
to limit the *misses per second*, and not their fraction: an idle cluster then has no delay, and the leak does not grow with load.
Release at the next tick remains as `nextTickPolicy` in `experiments/timingchannel`.

`BenchmarkPolicies`, one seed, links of 1 to 1.5 ms, the best of five densities of withheld copies. Rates are for a faulty filter
in row 0 / row 1, and latencies are p50 / p99 in ms without faults.

| Collections, longest job | Miss interval | bit/s | Latency |
|---|---|---|---|
| 1, 1 ms | Next tick | 5 / 60 | 24 / 29 |
| | 0.25 s | 0.7 / 22 | 27 / 34 |
| | 1 s | 0.1 / 8.5 | 29 / 35 |
| | **2 s** | 0.1 / 5.9 | 30 / 37 |
| 1, 8 ms | Next tick | 17 / 108 | 47 / 58 |
| | 0.25 s | 2.4 / 27 | 52 / 62 |
| | 1 s | 0.5 / 10.8 | 54 / 64 |
| | **2 s** | 0.5 / 7.6 | 55 / 65 |
| 8, 8 ms | Next tick | 84 / 530 | 70 / 89 |
| | **2 s** | 0.6 / 8.1 | 88 / 114 |
| 8, 24 ms | Next tick | 5 / 37 | 263 / 417 |
| | **2 s** | 5 / 48 | 271 / 420 |

In the last setting, replies take longer than the largest delay, and deadlines gain nothing. With one honest executor down (one
collection, 8 ms, row 0), the rate falls from 93 to 41.

| Measurement | Next tick | Deadlines |
|---|---|---|
| Processes, three runs, faulty filter in row 0 / row 1, bit/s | 1-7 / 45-51 | 0 / 0-5 |
| Processes with two cores each, three runs, 20 tx/s, p50 / p99 in ms | 16-17 / 20-21 | 19 / 22-23 |
| The same, 5,000 tx/s | 22-23 / 29-30 | 29-34 / 35-40 |
| 44 virtual machines, one run each, 20,000 tx/s | 62 / 94 | 69 / 90 |
| The same, 50,000 tx/s | 82 / 113 | 98 / 123 |
| The same, 80,000 tx/s | 121 / 165 | 134 / 188 |

Deadlines won, because 530 bit/s is a leak under default settings, and their cost falls more on the median than on the p99.

- The delay belongs to a class of block sizes, not to a collection. On paper, a small collection's share of the misses would take
  minutes to undo one overload, whereas an overload's large blocks have their own class. The price is that a client whose small
  requests are slow, such as scans, lengthens the delay of everyone's small blocks.
- A delay computed from measured certification times was rejected on paper: each change would leak what the deadline hides.
- The pacer would have taken a delay above 40 ms for queueing, and lengthened the block intervals. Its limit now covers the delay.

## The precise timer

An idle Go process fires a timer up to 1 ms late, and any message wakes it. One small message per tick therefore carried almost a
whole bit, which no rate limit or report could have caught. `BenchmarkFlood` on an idle machine, three runs, the best of three
times before the tick, in bit/s:

| Flood | Cores | Ordinary timer | Precise timer |
|---|---|---|---|
| One small message | 4 for all 11 nodes | 227-228 | 3-5 |
| 2,000 messages | 4 for all 11 nodes | 87-103 | 106-116 |
| 2,000 messages | 2 for each node | 134-187 | 0 |
| One message of 512 KiB | 4 for all 11 nodes | 149-152 | 76-101 |
| One message of 512 KiB | 2 for each node | 149-175 | 0 |

The ordinary timer here does not write as soon as it has fired. The rows with shared cores first suggested that the precise timer
had failed, but the sender was delaying the other processes directly. The benchmark now pins each node.

## What remains

- The policy above, with its size classes and its limit of 48 ms, has been [replaced](release-budget.md).
- A message of many megabytes can make one turn of the event loop outlast the 0.4 ms before a tick. Sustained, that is reported.
- Not measured: those messages, separate machines, the timing of TCP acknowledgements, and slowing the honest executors down.

## What a rival can observe

- **A refused read, fixed.** The SDK sent a transaction that read a non-dependency, for the executors to refuse. The
  other members' executors decrypted it first, so a supplier's mistake showed one maker the other's collection ID and
  keys. Nothing of it reached a disk in clear, so the marker test found it only once it decrypted with each node's keys.
- **The pacer, [fixed](bugs/leaks/pacer-shows-rivals-volume.md).** An orderer paced all its collections together, so one maker's orders
  changed the times of the supplier's batches to the other. The shared processors, disks and verification batches still show load.
- Minimums name only dependencies, and a submission carries only a credential that covers its collection. The
  credential shows the client's name and key to every member.
