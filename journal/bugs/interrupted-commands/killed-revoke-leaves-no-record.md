# A killed `client revoke` left the revocation unrecorded

**Found by** an independent model-run test, as a lead, and reproduced in a Go test.

**How it showed.** The repetition failed because its output existed, while the directory still listed the client as valid.

**Cause.** The command wrote its output before the clients' records.

**Fix.** It writes and syncs the output under a temporary name, then saves the records, and then renames the output.

**Failed attempts.** Writing the whole output last let an unwritable output leave the clients revoked. Creating an empty file first still did so on
a full disk. Later independent model-run tests showed both.

**Cost.** The records and the output are separate files. A kill, or a failure of a record's write or of the rename, can leave clients recorded
as revoked without an output, until the command is repeated. The error says so. A revocation that is silently lost would be worse.

**Tests.** `TestRevocationIsRecordedBeforeItsFileExists`, `TestUnwritableOutputRecordsNoRevocation` and `TestFailedWriteOfRevocationRecordsNothing`
each failed before its fix. `TestReplaceFileAfterCallsBackBetweenWriteAndRename` checks the order that a full disk needs.

**Regression.** An independent model-run test of this fix showed that an output such as `out/` left the clients recorded, since creating its
parent directory creates the path itself. The path is now checked again before the records (`TestRevocationToDirectoryPathRecordsNothing`).
