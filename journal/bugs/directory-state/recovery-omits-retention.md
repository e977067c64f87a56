# After a recovery, executors still asked for a recovery

**Found by** a model-run test of the operator's tools.

**How it showed.** A first log retention had reached only the executors and filters when the directory was lost. They refused every later update, also after a second `company recover`.

**Cause.** The recovery took the retentions only from the orderers, and every node refuses an update that lacks one of its own.

**Fix.** The recovery takes the longest retention among the orderers and all nodes with a later revision, and names the command to repeat if that drops a shorter one. Taking the latest would let one faulty node have blocks deleted.

**Cost.** An interrupted shortening must be repeated.

**Test.** `TestRecoveryTakesLongestRetentionOfUnfinishedUpdate`.
