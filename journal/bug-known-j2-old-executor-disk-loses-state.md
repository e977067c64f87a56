# Every node was ready while one disk had the only copy of the state

**Found by** the simulator and a model-written reading of the journal, and reproduced by an independent model-run test.

**Symptom.** An executor restarted on an old disk beside a partitioned peer, and was ready after 1 s. The third executor's disk was
replaced next, and the cluster never gave a receipt again. At g=2, one lying peer did the same to an emptied executor.

**Cause.** Readiness was decided once, by the node that started. That node cannot tell an unreachable holder from a faulty peer.

**Fix.** The holder decides too. It is ready only while g peers have confirmed its checkpoint on their current connections.
Making the starting node wait for all peers was rejected, because one stopped node would then block every update.

**Cost.** One request to each peer per checkpoint and per change of a connection. An executor without g peers is no longer ready.

**Tests.** `TestLastExecutorWithCheckpointIsNotReady`, and `TestOnlyHonestHolderIsNotReadyWhileUnreachable` for g=2. The case passes.
