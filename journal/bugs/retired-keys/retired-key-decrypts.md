# Clients encrypted to a retired key for up to 10 minutes

**Found by** a model-written review of the journal and the manual of v0.1.0, which reproduced it.

**Symptom.** After a rotation had committed, a command with a recent profile sent a transaction that the retired secret decrypted.

**Cause.** A client trusted its key for 10 minutes after its last reply, or after its profile's issue.

**Fix.** The client also needs reports, requested at most 1 s before the transaction, in which 2f+1 orderers know of no later key
epoch. Orderers report approvals as well as commits. Without such reports it first sends the empty probe, whose certified reply
has the key. The lease remains as a bound that does not depend on the orderers.

A shorter lease alone was rejected without a trial. Its probe would double the latency of every command, and take a position.

**Cost.**

- A client connects to all orderers of a shard, and asks each twice a second for every collection in which it is submitting.
- The first transaction after 1 s without any waits for one round trip to the orderers. The median of 100 `cordon put` commands
  on one busy 32-core machine was 48.3 ms before and 48.5 ms after, in alternating runs.
- Between a company's approval of a rotation and its commit, and while fewer than 2f+1 orderers answer, transactions wait for a probe.
- An idle client's transaction to a cluster that does not answer ends `not_sent` instead of `unknown`.

**Tests.** `TestDefaultClientSendsNothingToRetiredKey` and `TestSlowKeyReportsDoNotStarveGrowingBatch`. The original script needs a
whole key from an executor, which format 2 does not store. A copy that looks for any new ciphertext of the retired epoch shows the bug
without this fix, and passes with it.
