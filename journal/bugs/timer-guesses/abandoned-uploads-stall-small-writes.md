# Abandoned uploads delayed later writes

**Found by** an independent model-run test.

**How it showed.** On an overloaded uplink of 10 Mbit/s, 10 to 21% of large puts got receipts, and small puts stalled for up
to 27 s afterwards.

**Cause.** A request whose deadline had passed left the SDK's window of large requests, but its bytes stayed in the
connection's queue. Further requests were queued behind them.

**Fix.** Such a request stays in the window until it is answered or its transfer has ended. In a simulation at 2 Mbit/s with
four times that load for 60 s and deadlines of 10 s, the bytes sent after the last deadline fell from 10.2 to 1.0 MB, and the
next small put took 0.5 s instead of 8.1 s. With deadlines of 30 s it took 12.8 s instead of 27.8 s.

**Cost.** An orderer that feigns a transfer holds the window as long for an abandoned request as for a live one.

**The share of receipts** did not improve with that (8 of 240 with deadlines of 10 s). The queue is first in, first out, so under
lasting overload a put was sent just before its deadline, and about 61 ended as unknown. Now, once a deadline has passed in
the window of large requests, a call waits while the measured throughput would not answer it in time. In 16 runs of the
same simulation, 44 or 45 puts got receipts and 19 to 21 were unknown. With deadlines of 30 s they were 65 and 20. Calls that are sent
before the first missed deadline are not protected.

**Not covered.** Submissions of up to 64 KiB are outside that window. With the same load in puts of 32 KiB, typically 30% of those
sent were unknown, and more than half in 2 of 80 runs. With 16 KiB and deadlines of 2 s it is about 85%.
[One byte window](../../client-congestion.md#one-byte-window) later fixed that.

**Failed attempts.** Ending that mode whenever the window emptied, and estimating from the last request's latency alone, both left
most puts unknown in some runs. A request on an idle connection overtakes the others, so its latency is too low.

**Cost of the second fix.** Under overload, later calls overtake earlier ones, and a call that had barely enough time may not be sent.

**Tests.** `TestAbandonedUploadsDoNotAccumulateOnSlowLink` and `TestOverloadedUplinkAnswersMostSentPuts`.
