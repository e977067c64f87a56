# Every node was ready while one disk had the only copy of the state

**Found by** the simulator and a model-written reading of the journal, and reproduced by an independent model-run test.

**Symptom.** An executor restarted on an old disk beside a partitioned peer, and was ready after 1 s. The third executor's disk was
replaced next, and the cluster never gave a receipt again. At g=2, one lying peer did the same to an emptied executor.

**Cause.** Readiness was decided once, by the node that started. That node cannot tell an unreachable holder from a faulty peer.

**Fix.** The holder decides too. It is ready only while g peers have confirmed its checkpoint on their current connections.
Making the starting node wait for all peers was rejected, because one stopped node would then block every update.

The first version asked at the moment of each checkpoint, and again only when its 500 ms had passed, so a peer that was slightly behind
would have made it unready. It also failed seed 0 of `TestAnySlowOrdererCostsNothing`. That scenario failed 2 of 60 seeds with it, and 1 of
60 without any of this change. The holder now asks every 125 ms, starting one period after a checkpoint.

**Cost.** One request to each peer per checkpoint and per change of a connection. An executor without g peers is no longer ready.

**Tests.** `TestLastExecutorWithCheckpointIsNotReady`, and `TestOnlyHonestHolderIsNotReadyWhileUnreachable` for g=2. The case passes.
The simulator's fault budget again allows the next disk loss as soon as all executors are ready, and 300 new seeds passed with it.
