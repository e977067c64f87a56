# `company restore` accepted the key backup of a replaced node

**Found by** a model-run test of the recovery procedures.

**How it showed.** A site was lost after an orderer's replacement and before the backup of its new keys. The plan succeeded, the new machine refused its update, and nothing named the remedy.

**Cause.** The plan checked a key backup's origin and revision, but not its signing key or share.

**Fix.** `company restore` runs the node's own checks of both against the node's update, and writes nothing if they fail. The error says to omit the file, and to replace the node after the restore.

**Rejected.** Comparing the share with the manifest. An executor that was not replaced recovers its new share from the resharing's transcript, so its older backup is valid.

**Cost.** The error names one node at a time.

**Test.** `TestRestoreRefusesKeyBackupOfReplacedNode`.

**A regression.** The first version parsed an executor's update with its unsigned entries for later keys, and so refused every restore after a rotation or a change of members. A rerun of the reproducers found that.
`TestRestoreAcceptsKeyBackupOfExecutorAfterKeyChange` shows the fix.
