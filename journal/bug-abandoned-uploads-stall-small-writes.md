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

**Not covered.** The share of receipts did not improve (8 of 240 before and after with deadlines of 10 s; 31 and 27 with 30
s). The queue is first in, first out, so under lasting overload a put is sent just before its deadline, and ends as unknown:
about 61 of the 240 in `TestKnownBugOverloadedUplinkLeavesMostSentPutsUnknown`.

**Tests.** `TestAbandonedUploadsDoNotAccumulateOnSlowLink`.
