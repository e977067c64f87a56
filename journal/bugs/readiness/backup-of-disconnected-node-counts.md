# The backup of a disconnected orderer silenced the alert

**Found by** a model-run test of backups.

**How it showed.** The backup of an orderer without a quorum set `cordon_backup_timestamp_seconds` to the current time. A daily backup of a node that had been cut off for weeks would never fire `CordonBackupOld`.

**Cause.** The metric had the time of the copy, which says nothing about the age of the store.

**Fix.** A backup counts only if the node was ready at its start. Any other is still written, since a recovery may need it, and the command says that it does not count.

**Cost.** A company that backs up only stopped nodes now gets the alert.

**Tests.** `TestBackupOfOrdererWithoutQuorumIsNotCounted`, and `TestOperationsBackUpAndRestore` for a ready node.
