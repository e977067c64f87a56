# A modified client gets a refusal of its applied call of v0.1.0

**Open.** What remains of [the search for outcomes of format 1](format1-call-executes-after-upgrade.md), reproduced in a test of the executors.

**Symptom.** A call applies in format 1. In format 4, the same call with false declared keys on another shard gets the final refusal `contract_failed`. An unmodified retry gets the first outcome.

**Cause.** Executors look for an outcome of format 1 only on the shards of the declared keys, which the client chooses. Such a refusal's proof [withholds the request](../unverified-peer/forged-refusal.md).

**Test.** `TestKnownBugModifiedClientGetsRefusalOfAppliedFormat1Call`.
