# A recent backup was refused after a quiet period and a burst

**Found by** a model-run test of restores.

**How it showed.** With a log retention of 90 s, an executor's backup of 28 s ago could not be restored beside intact orderers.

**Cause.** Executors resume only from a checkpoint, but orderers released every old block, even if the checkpoint after it was seconds old.

**Fix.** An orderer releases only through a checkpoint that is itself older than the retention, and its report always has the first checkpoint from the horizon on.

**Failed attempts.** Taking that checkpoint from the stored history stopped rebuilt orderers from releasing anything, since they lack it. Rounding the 1,300 kept blocks down too left orderers
that had started at an anchor without a horizon. The headers now tell which blocks cause a checkpoint, and only the age is rounded.

**Cost.** Orderers keep up to one more checkpoint interval.

**Test.** `TestRecentBackupRestoresAfterQuietPeriodAndBurst`.
