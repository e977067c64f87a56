# A read whose reply took over 0.3 s to download always ended `replayed`

**Found by** an independent model-run test of format 2, before its release.

**Symptom.** At 20 to 40 Mbit/s, `cordon get` of 2 MB failed on every attempt.

**Cause.** The SDK resent the read while its reply was arriving. The copy's short `replayed` reply came first, and ended the request.

**Fix.** The SDK no longer resends while the connection transfers a large message, which also fixed the livelock on slow links.
It needed no further change.

**Test.** `TestLargeValuesCrossSlowLinkOnce/get`. The original script passes.
