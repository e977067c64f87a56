# A budget for the release deadlines

## The problem

The [first deadlines](timing-channel.md#deadlines) kept one delay per size class, in steps of 2 ms, up to 48 ms. Past that limit
they leaked 41 to 48 bit/s. They added 7 to 16 ms to the median on virtual machines, and a lone add took 24 ms after a phase of
scans, because a delay fell by only 1 ms per second. This entry is about the policy that replaced
them, until [a hard limit](release-limit.md) replaced it in turn. Commit 35dbc484 has all three in `experiments/timingchannel`.

## Results

Real processes on an idle 32-core AMD EPYC virtual machine, two cores each; three runs of 5 s after 4 s of warm-up; p50 / p99 in ms.
All three policies ran in the new filter, whose verification no longer waits for ticks.

| Load | Next tick | Size classes | Budget |
|---|---|---|---|
| One add at a time | 11.9-12.3 / 17 | 16.0-16.1 / 17-21 | 13.5-14.0 / 15-16 |
| 5,000 per second | 20.1-20.2 / 27 | 28.5-29.6 / 35-36 | 22.9-23.3 / 27-28 |
| Withheld copies in 1 / 8 collections, bit/s, single runs | 90 / 298 | not measured | 2.6 / 9.3 |

These runs predate the last two changes, the cost of the average load and the larger reserve.

The simulator's executors never saturate, so we wrote a queueing model around the real policies. Its constants were chosen to match
the firewall's p50 / p99 on virtual machines without deadlines, 20 / 29 ms. It then predicted 30 ms for size classes, where machines
had 30 to 34. A cell has the firewall's p50 / p99 in ms, and the best encoding's bit/s with all honest executors up, and with one down.

| Collections, tx/s | Next tick | Size classes | Budget |
|---|---|---|---|
| 1, 5,000 | 22 / 29; 80, 177 | 30 / 34; 4.3, 175 | 28 / 31; 4.9, 11 |
| 1, 20,000 | 41 / 57; 19, 98 | 53 / 60; 68, 98 | 55 / 61; 5.6, 6.7 |
| 1, 18,000 with stalls of 30 to 60 ms | 44 / 96; 9.6, 79 | 55 / 97; 48, 78 | 89 / 116; 2.9, 6.5 |
| 1, 30,000, which is 94% of the maximum | 84 / 132; 11, 61 | 84 / 132; 8.4, 61 | 121 / 184; 6.0, 8.4 |
| 16, 3,000 | 20 / 27; 309, 633 | 30 / 42; 7.6, 631 | 29 / 35; 6.8, 20 |
| 16, 20,000 | 32 / 55; 65, 317 | 54 / 60; 236, 317 | 58 / 84; 7.4, 16 |
| 1, 100,000: completed tx/s | 29,500; 0.3, 60 | 29,400; 0.3, 60 | 24,900; 2.8, 8.1 |
| 16, 100,000: completed tx/s | 29,500; 24, 207 | 29,400; 24, 188 | 28,500; 10.5, 15 |

The budget won because it alone stays near 10 bit/s at every load. It is faster than size classes at low load, and **slower wherever
they had given up**. It passed the target in two settings: 10.5 above, and 10.3 in the simulator with eight collections.

## What each part gains

These are from the model, at 5,000 tx/s unless stated.

| Change | Effect |
|---|---|
| Ticks of 4, 2 or 1 ms | p50 29.9, 28.1, 27.4. We chose 2 ms, since finer ticks show more of the event loop's load |
| 2%, 1.2% or 0.5% per bit | p50 29.2, 28.5, 27.8. Small steps need the surcharge and the reserve to follow the load |
| 1, 2 or 4 times the budget | p50 28.1, 26.2, 25.0 |
| A budget of 8 bit/s | 9.8 bit/s instead of 10.3 in the simulator, which is within the noise of 40 s. Not taken |
| Four times the budget in row 1 only | p50 28.7. Row 0 must cover whatever row 1 does, so its own budget decides |
| No virtual queue, 16 collections overloaded, an executor down | 173 bit/s instead of 4.5, in an earlier version of the model |
| A cost for the average load, with stalls | p99 117 instead of 168 |
| Pairings wait for the deadline | A profile of one row-1 filter of the full topology had no sample in a pairing. On one company they had taken 52% of its time |

## Wrong guesses

- **"A coarse grid makes a miss carry 1 or 2 bits, which buys more misses."** About 9 of a miss's 12 bits say *which* release was late.
  No grid removes those, so 10 bit/s allow one miss in 2.5 s per filter, and the median moves to about the former p99.
- **Random deadlines** do make a miss cheaper. On paper they gain 2 ms of the median and add 6 to 14 ms to the p99, so we did not build them.
- **Not charging misses that the faulty executor could not have prevented** works in row 1, which sees all shares. Row 0 cannot know.
- The first virtual queue took the later of the delay and the queue's time. The delay then decayed to nothing, the queue supplied the
  margin by being slow, and the throughput fell to 60%. The two are now added.
- One service time for blocks, transactions and bytes throttled large values after a phase of slow small blocks. An overload scenario
  failed in one seed of six. Each now has its own.
- On virtual machines at 100,000 tx/s, the firewall's p99 was 150 ms beside executors with 50. We suspected the grid and the surcharge,
  and neither mattered in the model. The cost per transaction had absorbed the margin for stalls, so the large block after an ordering
  stall got three times the delay. The remedy has been measured only in the model.
- After a burst of 256-key transactions on a loaded machine, latency was normal only after 12 s. Halving the quiet period for long delays
  let a sparse encoding carry 10.6 to 11.2 bit/s, against 6.6, so we kept only a larger reserve. That recovery was not measured again.

## What remains

- The count is conservative for natural stalls, which carry nothing. With the faulty filter in row 0, the model's encodings achieve
  under a fifth of it.
- The count is no proof. It treats collections that resume together as 1 bit each, and omits the times of fetched bodies.
- A client could announce its next encapsulation early, which would take the exchange of a new session out of the executors' tail.
