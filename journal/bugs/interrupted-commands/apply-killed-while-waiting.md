# A `node apply` that was killed while it waited could not be repeated

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** The repetition failed with "no such file", so the operator did not learn whether the next node could
be updated.

**Cause.** `apply` deletes the update before it waits for the node, and kept the node's earlier status only in memory. A
repeated `dev apply` skipped such a node for the same reason.

**Fix.** `apply` replaces the update with `pending-reload.json`, which has that status and no secret, and deletes it
once the node works. A repetition of either command resumes the wait.

**Cost.** The file stays in the update's directory after a timeout.

**Tests.** `TestOperationsRepeatedApplyResumesWaiting`.
