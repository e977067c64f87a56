# `company restore` wrote a plan that a survivor with a lost update refused

**Found by** a model-run test of the recovery procedures.

**How it showed.** One executor survived with an update that the directory's backup lacked. `confirm` reported that, but the plan succeeded, and the executor refused it after the machines were installed.

**Cause.** `company restore` compared only the key backups with the directory's revision.

**Fix.** It also refuses for the confirmed state of a node without a key backup among its inputs, and names one recovery for both kinds.

**Cost.** A faulty survivor can force one unnecessary `recover`, which clears its claim.

**Test.** `TestRestoreNeedsRecoveryFromLaterSurvivor`.
