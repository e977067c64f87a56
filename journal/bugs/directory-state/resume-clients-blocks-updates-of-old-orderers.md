# After an advance `resume-clients`, orderers of v0.3.0 refused the update

**Found by** a model-run test of the recovery procedures.

**How it showed.** The operator confirmed a directory of v0.3.0 during an upgrade. Its orderers refused the next update with `unknown field "client_suspension"`.

**Cause.** `resume-clients` always stored a lifted suspension, in case the directory was a copy that lacked one.

**Fix.** It stores one only if the directory has a suspension or was recovered. A copy that lacks a suspension also lacks the revision of that restore, so no node takes its updates before a recovery.

**Cost.** Such a copy must run `resume-clients` after `recover`, not before. A recovered directory still needs upgraded orderers for it, and says so.

**Test.** `TestResumeClientsLiftsUnknownSuspensionOnlyAfterRecovery`.
