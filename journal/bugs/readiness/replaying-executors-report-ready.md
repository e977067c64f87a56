# After `node replay`, a cluster reported ready before it had executed its log

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** With about 4,000 blocks in the log, all nodes were ready at heights of 230 to 400, and the shard gave no receipt.

**Cause.** Readiness compares a node with its peers and the stable checkpoint, all of which the procedure resets.

**Fix.** `node replay` stores an executor's height and an orderer's checkpoint height, and the node is not ready below that. An
executor that had lost its blocks knows no such height, but its cluster's orderers do.

**Cost.** `dev up` waits for the whole replay.

**Later: the comparison.** At first nothing compared the recomputed state with the discarded one, so a program with other rules could have
rewritten confirmed results unnoticed. The saved height now has the executor's state digest or the orderer's state MAC as its value, which
v0.2.0 ignores. Either alone is too little. Executors that lost their blocks have no digest, and orderers know nothing past their checkpoint.
An executor compares before it stores the block, so that a restart compares again, and executes no later block before that. An orderer
compares only certified statements, so no faulty node can stop it. Blocks after both heights remain uncompared, since nothing recorded their
result. The tests are `TestExecutorStopsIfReplayGivesAnotherState` and `TestOrdererStopsIfReplayGivesAnotherCheckpoint`.

**Test.** `TestReplayingClusterIsNotReadyBeforeItsEarlierHeight`.
An independent model-written review found that a conversion with a broken hash chain saved an unverified digest, which would have stopped an honest replay.
