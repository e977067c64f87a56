# A faulty executor leaks data through the times of its releases

**Open.** No release policy removes it from a degraded cluster, and in a healthy one its rate is a trade-off. Known since [the first measurements](../../timing-channel.md). [The deadlines](../../release-budget.md) reduce the rate, but not to zero.

**Symptom.** In the simulator, an executor and a filter that delay one release in 32 by 40 ms send a faulty orderer 5.4 bit/s. With a delay of 1 ns, the same estimate is 0.

**Cause.** A filter cannot tell a withheld release from a late one, so the choice of the missed deadlines carries data.

## Why no policy removes it

The fault model gives two requirements. A release needs shares from executors. It must eventually leave while g executors are stopped, however slow the others are.

1. Let g executors be silent, and let the others send their shares one at a time, with long pauses. The release eventually leaves, so there is a first executor Z after whose share it
   leaves even if no further one comes. If Z sends at time t, the release leaves at some finite R(t), not before t.
2. Now let only Z be faulty, and let the remaining silent executors be honest but slow. Until those send, the filters receive exactly what they did in step 1.
3. Z sends either at t0, or at a t1 after R(t0). The release leaves at R(t0) or at R(t1), which differ. An orderer sees that, so Z has sent one bit, and it can repeat this for later releases.

The argument uses neither the number of executors nor that of the filter rows, so more of either does not help. Padding does not either: the client must learn whether it has a receipt.
A filter that never sends a late release gives up the second requirement, and still shows which release was the last.

**What it does not show.** It needs honest executors that are slow or down. It gives no lower bound on the rate, and does not justify that a leaked session key opens 16 KiB.

## Attempt: a fixed delay

While the honest executors alone meet a deadline, the channel can be closed. `FixedDelay` in `experiments/timingchannel` gives every release the largest delay, 176 ms in row 0.
One simulator run of each, with one collection at 500 tx/s for 10 s, and a sender that delays one release in 32:

| Policy | Sender | Honest executors | bit/s | Median latency |
|---|---|---|---|---|
| Budget, the product's | Row 1, by 40 ms | Both up | 5.4 | 65 ms |
| Fixed delay | Row 1, by 40 ms | Both up | 0 | 219 ms |
| Fixed delay | Executor, by 200 ms | Both up | 0 | 190 ms |
| Fixed delay | Executor, by 200 ms | One down | 8.7 | 190 ms |

It was not adopted. Every transaction would take at least 176 ms, in an idle cluster too, and the channel opens again whenever an honest executor is down or later than that, as under any overload.
So the leak of a healthy cluster is a choice for latency, and only that of a degraded one is unavoidable.

**Tests.** `TestFixedDelayClosesChannelOnlyWhileHonestExecutorsArePrompt` asserts this boundary. `TestKnownBugFaultyExecutorLeaksThroughReleaseTimes` shows the product's leak with an executor down, since [the present delays](../../release-delay.md) cover the first sender above, and `TestDeadlinesCutTimingChannel` bounds it.
