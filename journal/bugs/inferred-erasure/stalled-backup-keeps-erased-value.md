# An executor reported an erasure while a stalled backup kept the value

**Found by** a model-run test of the operator's tools.

**How it showed.** `cordon node backup` was suspended, and a record was then purged. The status reported the erasure while `data/backup` still had the value, for as long as the command hung.

**Cause.** A backup reads a directory of hard links to the store's files. The report did not count that copy, and nothing ended a stalled backup.

**Fix.** While the copy exists, the node reports the erased positions from before it was made. A backup that makes no progress for 10 minutes fails, which deletes the copy and admits the next backup.

**Cost.** A backup delays the erasure report by its own duration.

**Tests.** `TestErasureReportWaitsForCopyOfBackup`, `TestStalledBackupEndsAndAdmitsTheNext`.
