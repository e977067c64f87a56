# In a second restore, `node restore` refused the backups on which the plan relied

**Found by** a model-run test of restores.

**How it showed.** A site was lost again after its keys, but not its stores, had been backed up. The nodes then started neither with the earlier backups nor without them.

**Cause.** The configuration from the key backup listed the first restart, which had abandoned the backups' last blocks. The second plan supersedes that restart.

**Fix.** The configuration that `company restore` writes for a new machine omits the restarts that the recovered log lacks. A backup with blocks that the recovered log has abandoned is still refused.

**Cost.** None.

**Test.** `TestSecondRestoreListsNoRestartThatItSupersedes`.
