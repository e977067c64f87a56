# An interrupted `watch --until` exited with 0

**Found by** an independent model-run test of the clients.

**Symptom.** It printed 2 of 30 changes and reported success.

**Cause.** Every cancellation counted as the normal end of a feed.

**Fix.** That holds only without `--until` and `--limit`. After a failed write, the command also fails and names no
position to resume from.

**Cost.** None.

**Test.** `TestInterruptedWatchFailsIfItHasAnEnd`. The original script passes.
