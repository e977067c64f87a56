# A partner's writes of many keys delay a slower member without bound

**Open.** Found by a model-run test of overload, on v0.3.0.

**Symptom.** A partner wrote transactions of 2,000 one-byte values for 50 s. At a member whose executor had 0.3 of a core, the wait of a put grew to 73 s.

**Cause.** Voters delay a block by at most 32 times the work that its header declares, and no header declares keys. The slowdown also starts late, because each release counts for at most 500 ms of lag.

**Test.** `TestKnownBugWideWritesOutrunSlowerExecutors`.
