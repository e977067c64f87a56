# A faulty voter could cause a sync with every message

**Found by** a model-written review of the incarnations.

**Symptom.** In a unit test, each of 100 increasing incarnations of one voter made the receiver write and sync its voting record.

**Cause.** `noteIncarnations` had no rate limit.

**Fix.** Each voter's incarnations cause one immediate write per gossip period, and the gossip timer writes the rest.
They take effect in memory at once, and answers still include only the synced ones.

**Cost.** A second incarnation within 250 ms is witnessed up to two gossip periods later. Each message still costs its signature checks.

**Test.** `TestStreamOfIncarnationsCausesFewRecordWrites`.
