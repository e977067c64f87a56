# A read that waited for a dependency failed the writes of its batch

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** 100 of 100 puts that read nothing ended `unknown (minimum_not_reached)`.

**Cause.** They shared a submission with a dependency read, and orderers reject a whole submission for one minimum.

**Fix.** Transactions share a submission only if they need minimums of the same collections.

**Cost.** One signature for each such set among the transactions that wait together.

**Test.** `TestReadThatAwaitsMinimumDelaysNoWrite`. Both original scripts pass.
