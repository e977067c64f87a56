# An orderer whose restore plan was replaced could not start

**Found by** a model that read the code, and reproduced in a test of one cluster.

**Symptom.** An orderer had not run since a restore with a restart, and gave no report to a second restore. The second plan needed no restart, so the orderer kept its abandoned blocks, and stopped at each start.

**Cause.** Only the plan that carried the restart's block deleted those blocks. Executors already took the restart from their configuration.

**Fix.** Every plan deletes the blocks that a restart in the configuration has abandoned. The orderer keeps its voting record, and fetches the restart's block from its cluster.

**Failed attempt.** The first fix covered only a plan without a restart. A model-run test with two restarts found the other case, and that the plan's check counted abandoned blocks.

**Cost.** None.

**Test.** `TestPlanDeletesBlocksThatAnEarlierOneAbandoned`.
