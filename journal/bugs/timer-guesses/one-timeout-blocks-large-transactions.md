# After one timeout, the SDK never sent a large transaction while smaller ones continued

- **Found by:** an independent model-run test of the [fix for an overloaded uplink](abandoned-uploads-stall-small-writes.md), which caused it.
- **Symptom:** A client with 300 ms of latency wrote records of 70 KB in sequence. After one missed deadline, each transaction
  of 1.7 MB ended as not sent after 5 s, although it needed 0.4 s.
- **Cause:** The SDK took the latency of the smaller requests for transfer time and scaled it by size. It assumed an overload
  until those requests paused, and never sent the one that would have corrected the estimate.
- **Fix:** A call counts as no larger than the last answered request, and an overload ends a minute after the last missed deadline.
- **Cost:** On a link that is really overloaded, an unusually large call may be sent too late and end as unknown. So may one
  window of calls each time that minute ends.
- **Later:** Within the minute, a deadline below about three times the latency could still end as not sent.
  [One byte window](../../client-congestion.md#one-byte-window) replaced the mode.
- **Test:** `TestLargeTransactionIsSentAfterOneMissedDeadline`.
