# After `node replay`, a cluster reported ready before it had executed its log

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** With about 4,000 blocks in the log, all nodes were ready at heights of 230 to 400, and the shard gave no receipt.

**Cause.** Readiness compares a node with its peers and the stable checkpoint, all of which the procedure resets.

**Fix.** `node replay` stores an executor's height and an orderer's checkpoint height, and the node is not ready below that. An
executor that had lost its blocks knows no such height, but its cluster's orderers do.

**Cost.** `dev up` waits for the whole replay. The recomputed state is still not compared with the discarded checkpoint.

**Test.** `TestReplayingClusterIsNotReadyBeforeItsEarlierHeight`.
