# A running client kept an outdated reading of the orderers' clocks

**Found by** a model-run check of histories during a rolling upgrade, before the release.

**Symptom.** After an orderer was rolled back to v0.3.0 and the clocks stepped forward, every write of a running gateway was `unknown` with `expired`. A new process worked.

**Cause.** [The bound of an expiry](../retry-identity/paused-orderer-applies-retry-again.md) uses the (f+1)th earliest reported clock. With at most f such reports the client kept its last reading for ever, and orderers of v0.3.0 report no time.

**Fix.** The client discards the reading once 2f+1 recent reports have at most f clocks, which is the state of a new client. Faulty orderers alone cannot cause that, since f+1 of the reports are honest.

**Cost.** None.

**Test.** `TestClockReadingEndsOnceTooFewOrderersReportTheirTime`.
