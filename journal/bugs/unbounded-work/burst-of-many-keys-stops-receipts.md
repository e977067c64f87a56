# A burst of 256-key transactions stopped all receipts for two minutes

**Found by** a model-run overload measurement of v0.1.0.

**Cause.** Ordering ran far ahead of execution, and orderers discarded the replies that came after 20 s.

**Fix.** Format 2's [admission by the age of unanswered work](../../admission.md), which also has the failed attempts. Its
cost is that orderers reject heavy clients sooner.

**Test.** `TestBurstOfExpensiveTransactionsKeepsOrderingNearExecution`. In one run on real processes, one shard was
offered 5,000 such transactions per second for 10 s. It completed 1,508 per second, with a longest commit gap of 266 ms
and no unknown outcome.
