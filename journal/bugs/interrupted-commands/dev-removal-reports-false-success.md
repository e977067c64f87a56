# A repeated `dev change-members` reported a removal that never happened

**Found by** a model-run test of changes of members, with random kills.

**How it showed.** The command was killed between an orderer's update and its state file. The repetition printed the new members, and the removed company kept reading.

**Cause.** The repetition skipped a node whose update was gone, so the directory never got the states on which the approving update depends. Nothing checked the log.

**Fix.** `dev apply` counts an update as finished only once it has its state. `dev change-members` waits until an orderer reports the removal.

**Cost.** On a stopped deployment, the command now fails at its timeout, and must be repeated once the nodes run.

**Tests.** `TestDevApplyFinishesAfterKillBeforeNodeStates` and `TestDevRemovalFailsUnlessTheLogHasIt`.
