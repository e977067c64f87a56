# A peer that reconnected instead of answering got every block request

**Found by** an independent model-run test of the core, with one faulty orderer. No release had the bug.

**Symptom.** A restarted voter fetched a few dozen of 1,000 blocks, and then none for 60 s, although two honest peers were connected.

**Cause.** Peers get [equal shares of a fetch's time](../timer-guesses/ignored-block-requests-keep-voter-behind.md), but a request that a
reconnection ended was not counted. That peer always had the least time. Each reconnection also reset the timeout of the requests to
the other peers, here and in the mempool's fetch of committed bodies, so requests were repeated too early for a slow link.

**Fix.** The wait for a lost request counts. Only the broken links of f+1 peers of one cluster reset the timeout and the shares.

**Failed attempt.** When only the timeout was reset, the honest peers kept their long waits from the outage, and a silent peer got the
next requests.

**Cost.** After at most f links broke, a raised timeout lasts until responses lower it. Not measured.

**Tests.** `TestVoterCatchesUpDespitePeerThatReconnectsInsteadOfAnswering` (32 of 500 blocks without the fix),
`TestOnlyHonestReconnectionResetsFetchTimeout` and `TestOneReconnectionKeepsTimeoutOfBodyFetch`. The original script passes.
