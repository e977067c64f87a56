# A company directory that was restored over itself counted as the original

**Found by** a model-run test of restores.

**How it showed.** A client was revoked after the last backup. The operator wrote the directory's backup over the existing directory with `cp -aT`, and restored the site. The plan suspended no profile, and the revoked client read again.

**Cause.** The directory wrote its identity file only once. The backup therefore had the current content, and `cp` and `rsync` keep the inode. [The first fix](restore-readmits-revoked-client.md) had assumed a restore to a new path.

**Fix.** Each revocation replaces the identity file of an original directory. Every backup that lacks a revocation then has content that no longer matches.

**Cost.** One more synced file per revocation. A backup of v0.3.0 has no identity file, so it is detected only if it replaces the directory, or if the tool deletes other files.

**Test.** `TestRestoreFromBackupWrittenOverDirectorySuspendsClients`.
