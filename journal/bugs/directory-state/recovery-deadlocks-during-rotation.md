# A directory that was lost during a key rotation could not be recovered

**Found by** a model-run test of the recovery procedures.

**How it showed.** The directory's backup was from a rotation's first update, which only the executors apply, and they also had the second. `update` and `restore` asked for `recover`, which asked for an update of the orderers.

**Cause.** `recover` always started from the orderers' configurations, and so had to refuse those below the directory's revision.

**Fix.** If the orderers are behind the directory and another node is ahead of it, `recover` starts from what the directory would give an orderer. The rest is unchanged, so the result is that of a recovery after the orderers had applied the directory's last update.

**Rejected.** Starting from the older orderers, which would revert the settings of the update that they skipped.

**Limits.** `recover` still refuses if an orderer's certificate is from another copy of the directory. It also refuses a backup with a new collection that none of the given nodes has, since it could erase the only key.

**Cost.** The interrupted rotation must be repeated, as after any recovery.

**Tests.** `TestRecoveryDuringRotationKeepsDirectorysOwnState`, `TestRecoveryFromOwnStateApprovesNoUnissuedKey`, `TestRecoveryRefusesOwnStateThatOrderersNeverHad`.
