# A faulty executor leaks data through the times of its releases

**Open.** Known since [the first measurements](../../timing-channel.md). [The deadlines](../../release-budget.md) reduce the rate, but not to zero.

**Symptom.** In the simulator, an executor and a filter that delay one release in 32 by 40 ms send a faulty orderer 5.4 bit/s. With a delay of 1 ns, the same estimate is 0.

**Cause.** A filter cannot tell a withheld release from a late one, so the choice of the missed deadlines carries data.

**Test.** `TestKnownBugFaultyExecutorLeaksThroughReleaseTimes`.
