# The remedy for a purge in an executors' backup stopped every executor

**Found by** a model-run test of restores. No release had the bug.

**How it showed.** The executors' backup had a purge that the orderers' lacked. The executors refused to start, and asked for their reports. The next plan refused those reports beside the orderers' new ones.
Without the orderers' reports it claimed no loss, and the executors then stopped on inconsistent records. Emptying them made the purged record readable, and no plan had named it.

**Cause.** The backup's report [listed no purge](running-backup-reports-no-limits.md). The second plan then had no restart of its own, and both the plan and the executors knew abandoned blocks only by the current plan's restart.

**Fix.** A current backup lists the purge in the first plan. For a backup of v0.3.0, the log's restarts decide what is abandoned: the plan counts a stopped executor's blocks through the restart, and lists its later purges.
The executor discards those blocks whenever a plan finds it before a restart.

**Cost.** None.

**Test.** `TestRepeatedRestoreListsThePurgeThatStoppedTheExecutors`.
