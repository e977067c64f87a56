# `company restore` wrote a plan that the nodes refused

**Found by** a model-run test of the operator's tools.

**How it showed.** A site was lost, and the directory's backup was one update older than the `.keys` files. The plan succeeded, and `node apply` refused it after the machines were installed, without a remedy.

**Cause.** `company restore` ignored the revisions in the `.keys` files. `company recover` could not have helped, since it read only the `config.json` of a surviving machine.

**Fix.** `company restore` checks each key backup as `confirm` checks a state, and names the recovery before it plans. `recover` reads authenticated key backups.

**Rejected.** Skipping the later revisions. The nodes would still refuse a plan that lacks a change of the lost updates.

**Cost.** One more command in that case. The key backup of a faulty node can claim a later revision, and must then be omitted.

**Test.** `TestRestoreNeedsRecoveryFromLaterKeyBackups`.
