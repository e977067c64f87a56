# A faulty orderer kept contract calls from running

**Found by** a model-run test of the core, with one faulty orderer.

**Symptom.** The orderer formed batches without the prefix that makes declared steps count. Its clients got `block_steps_exhausted` until their deadline. As the leader, it
ordered such a copy before each honest batch, and so blocked all clients.

**Cause.** Voters accepted the batch, and a client counts a signed reply as good service.

**Fix.** No orderer holds such a batch, or gives it an availability vote, so its clients fail over. In format 4 voters refuse a block with one.
In format 3 that block stays valid, since honest leaders of v0.3.0 propose it, but each voter then complains about the leader.
The rule starts an hour after a change from format 2, because an honest origin may not have delivered that change before.

**Cost.** Voters decode the envelope's extension once more in batches without the prefix. Beside a faulty origin, leaders of v0.3.0 are replaced.

**Tests.** `TestBatchWithoutStepsPrefixIsNotOrdered`, `TestRemoteBatchWithoutStepsPrefixGetsNoAvailabilityVote`.
