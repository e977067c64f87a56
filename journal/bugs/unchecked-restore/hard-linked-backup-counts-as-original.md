# A backup of hard links counted as the original company directory

**Found by** a model-written review of the directory's identity file.

**How it showed.** In a test, a backup as from `cp -al` was moved back after a later revocation. A restore suspended no client, although the backup lacked that revocation.

**Cause.** A revocation replaced the identity file by a rename, so the backup's link kept the earlier inode with its matching content.

**Fix.** The directory empties the file before it replaces it.

**Limit.** Version 0.3.0 does not replace the file, so the manual's rollback deletes it.

**Test.** `TestRestoreFromHardLinkedBackupSuspendsClients`.
