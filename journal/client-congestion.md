# Congestion control in the SDK

**Problem.** Under sustained overload on the full topology, early transactions waited 81 s while later ones completed
([full-topology.md](full-topology.md)). The SDK rationed retries after a rejection with a token bucket, and sent new
transactions at once, so each free slot at the orderers went to a new one.

**Decision.** Each shard of each collection has one queue, served oldest first, and one congestion window. A transaction is
signed when the window admits it, and keeps that signature after a rejection. The window falls to three quarters of what
the orderers kept, and grows by half per round trip. It reacts only to f+1 orderers, so one liar cannot throttle a client.

## Reproduction

A mock cluster holds 64 submissions, and 3,000 transactions arrive three times as fast as it executes them.
`TestOverloadServesOldestFirst` is a smaller version in simulated time.

| SDK | Most later transactions that overtook one | Rejections | Signatures |
|---|---|---|---|
| Token bucket, 3 runs | 2,884 to 2,947 | 5,992 to 6,033 | 3,000 |
| Window, 5 runs | 42 to 52 | 1,148 to 1,295 | 3,000 |

## Real processes

`workloads/width/overload.json`: one cluster of 11 nodes on 2 cores, 6,000 tx/s, then 36,000 for 10 s, then 6,000. Two runs
of each generator, alternately, against the same node binary, **on a shared, busy machine**. The new generator also has the
limits described below, so the two changes are not separated here.

| | Old | New |
|---|---|---|
| Completed during the overload, tx/s | 3,289 and 1,836 | 15,304 and 17,190 |
| Slowest receipt, s | 25.6 and 25.0 | 6.6 and 6.7 |
| Completed 10 to 13 s after it, of 6,000 tx/s | 1,243 and 135 | 6,203 and 6,014 |
| p99 then, ms | Infinite | 418 and 266 (522 and 682 before the overload) |

The old SDK was not only unfair: the cluster never recovered while the load lasted. Which work consumed its cores was not
profiled. In the last new run, no position went to a duplicate during the overload.

With the final limits, one run at three times a measured maximum of 17,232 tx/s completed 21,043, and 10 s later had a p99 of
555 ms, against 980 before. **The rate exceeds the maximum because waiting transactions of one client share a signature.**
It is therefore no measure of capacity at one signature each. The executors' memory rose from 625 to 1,143 MiB, the
orderers' from 608 to 889 and the generator's from 289 to 520; a longer overload was not run.

## The generator had the same fault one level up

It allowed 3 s of the *whole consortium's* throughput to be open. A cluster with a tenth of the capacity could take all of
that, which is 30 s of its own work, and the other shards of its collections were then dropped. The limit is now per
collection and cluster. A backlog of 3 s still took 8 s to clear after the overload above, so a cluster that answers while it
stays behind gets 1.5 s. A stalled one keeps the larger allowance, so that a failover drops nothing.

## Options that were not built

- **A window that follows latency** would need a base latency, which the orderers' pacing changes with load.
- **A small initial window** would add round trips to every burst and failover. It starts at the orderers' quota instead, so
  the first overload costs one burst of rejections: its first 2 s completed 6,000 to 10,000 tx/s in the runs above.

## Replies that lack a block's budget

Orderers can admit far more large reads than a block can return. Each `result_too_large` grew the window like any other answer,
so most copies were wasted. It now shrinks the window by one, and slows its growth. In `TestWindowFollowsTheBudgetOfBlocks`, in simulated
time, 1,200 transactions took 6,003 copies and 2.44 s before, and take 1,337 and 1.54 s now. The minimum is 1.5 s.

## One byte window

Only requests above 64 KiB counted against a byte window, the queue was strictly oldest first, and a missed deadline started an overload
mode of one minute. Each of the three caused a bug: [small puts ended as unknown](bugs/timer-guesses/abandoned-uploads-stall-small-writes.md),
[large reads held back a small put](bugs/timer-guesses/large-reads-time-out-small-requests.md), and
[a short deadline was never sent](bugs/timer-guesses/one-timeout-blocks-large-transactions.md).

Every request now counts, with its reserved replies. Size classes share the queue by start-time fair queueing. There is no mode: a call
is sent unless the bytes ahead of it would take 4 s, or half of its remaining time.

The window does not follow the measured throughput. That of a client that does not fill its link shows only its own demand, which was the
cause of the third bug. It follows the latency above the lowest recent one, divided by the bytes that were ahead. That is zero for a distant
cluster, and the inverse of the rate for a slow link. A stalled cluster looks like a very slow link, so the estimate never assumes less than 64 KiB/s.

The simulated link has 2 Mbit/s, and the caller offers four times that for 60 s. The earlier figures of large puts are those of the first entry, and the new ones are of 8 runs.

| Puts and their timeout | Receipts before | Unknown before | Receipts | Unknown |
|---|---|---|---|---|
| 16 KiB, 2 s | 103 | 885 | 636 to 782 | 102 to 246 |
| 256 KiB, 10 s | 44 to 45 | 19 to 21 | 51 to 52 | 13 to 14 |
| 256 KiB, 30 s | 65 | 20 | 76 to 77 | 7 to 8 |

The threshold of 64 KiB remains only in the timeouts, because a connection reports the progress of large messages alone.

### The samples were censored

In 30 more runs with 16 KiB, that version left 72 to 615 puts unknown, and three runs had more unknown puts than receipts. A small request left the window
at its deadline, although its bytes were still in the connection, and its answer was then discarded. Only requests that met their deadlines were sampled, so the longer the
queue grew, the less the window saw of it. An abandoned request now stays in the window while the route receives answers, and its answer is a sample.
In 24 runs, 819 to 843 puts had receipts and 40 to 65 were unknown.

## The start and the end of an overload

With three companies on four cores, hardly anything completed in the first 3 s of a burst. Each route sent up to 16,384 transactions with a signature each, and
orderers reject only once those are queued. A route now has at most 1,024 submissions in flight, and as many more as it gets answered in a second. The others wait in the SDK, and share signatures.
The cost is one more round trip when an idle process starts with more than that.

Rejections also continue until a backlog has drained, so the window fell far below what the cluster can hold. It now resumes at three quarters of the measured throughput times the latency.
We expected that to matter most, but in `TestWindowResumesAfterOverload` it raises the executors' utilization only from 89% to 93%.

One pair of runs of `workloads/overload/companies.json` on 32 cores compared both changes together, with a minimum of 512. Runs on four cores were too noisy to separate them.

| | Completed in the first burst, tx/s | In the second | Slowest light read, ms |
|---|---|---|---|
| Before | 76,900 | 106,400 | 1,496 |
| After | 91,000 | 117,800 | 1,216 |

**Recovery within 10 s was still missed.** The backlogs of those runs drained after 22 s and after 41 to 47 s. In one later run, whose generator also recorded its history through several queues, they took 18.5 and 17.1 s.
We suspected the generator's limit of three times each destination's best second, since single seconds exceed the mean severalfold. That was not confirmed.

## The slow recovery was a late generator

That guess was wrong: the backlog was about 3 s of work. A count for each second showed that the generator, on the same saturated 32 cores, reached only 50,000 to 400,000 of a
burst's million arrivals per second. It kept submitting the burst for 20 to 30 s after its end. A phase that has dropped an arrival now ends on time, and its remaining
arrivals are recorded as dropped after the drain. A phase without a drop is unchanged, so no passing run loses an arrival.

| 1,000,000 tx/s for 10 s, one run each | Completed before, tx/s | Drained after, s | Completed now | Drained after |
|---|---|---|---|---|
| Three companies with two shards | 75,300 | 32.1 | 71,000 | 1.8 |
| One company with eight shards | 92,600 | 22.8 | 107,000 | 4.4 |

**This corrects the measurement, and makes no node faster.** The SDK received at most about twice the maximum rate, so one machine cannot tell a burst of 3x from one of 10x.
Dropping every late arrival was rejected on paper: a generator that cannot even record drops at the offered rate would then submit nothing.

One run of each expensive shape, at 10x on four shards, completed 2,141 additions of 256 keys, 446 puts of 256 KiB and 1,388 reads per second. The nominal maxima are 2,000, 400 and 1,500.
The slowest light reads took 916, 2,125 and 498 ms. Latency was normal 7 and 2 s after the last two had drained; the first run ended 4 s after its drain, before that.
The reads had `--max-open 3000`. With the default of 32,768, their backlog drained at only about 620 large reads per second.

Three runs of e98167c with three companies on 32 cores, with passing histories and a nominal maximum of 100,000 tx/s:

| Burst | Completed, thousand tx/s | Normal latency after, s |
|---|---|---|
| 3x | 56, 69, 80 | 0.7, 2.3, 5.2 |
| 10x | 83, 102, 91 | 7.5, 4.9, 3.8 |

The first run's times are those of the drain, since its baseline dropped arrivals. **80% of the maximum is missed at 3x.** The true maximum was not measured.
