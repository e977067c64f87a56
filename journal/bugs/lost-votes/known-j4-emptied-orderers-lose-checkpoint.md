# Replacing two orderers' disks lost the stable checkpoint

**Found by** the simulator and a model-written reading of the journal, and reproduced by an independent model-run test.

**Symptom.** The two orderers that held a checkpoint were emptied in turn, each while every node was ready. The shard then gave no receipt.

**Cause.** An emptied orderer waited for 2f answers, which need not include a holder.

**Fix.** The rebuilt [catch-up](../../catch-up.md) already waits for 2f+1 (`TestEmptyOrdererIsNotReadyWithoutAnswerOfCheckpointHolder`).
An orderer on an old disk still waits for only 2f, so orderers now also need
[their peers' confirmation](../disk-damage/known-j2-old-executor-disk-loses-state.md) of their checkpoint.

**Cost.** One request to each peer per checkpoint and per change of a connection.

**Test.** `TestLastOrdererWithCheckpointIsNotReady`. The case passes.
