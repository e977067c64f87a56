# A killed `client revoke` left the revocation unrecorded

**Found by** an independent model-run test, as a lead, and reproduced in a Go test.

**How it showed.** The repetition failed because its output existed, while the directory still listed the client as valid.

**Cause.** The command wrote its output before the clients' records.

**Fix.** It writes the output last. That alone let an unwritable output leave the clients revoked, as a later independent model-run test
showed, so it first checks that it can create the file (`TestUnwritableOutputRecordsNoRevocation`).

**Cost.** If the write fails after that check, as on a full disk, the clients are listed as revoked already, and the next update refuses their certificates
(`TestKnownBugFailedWriteOfRevocationLeavesItRecorded`). The error says so. The order stays, since a revocation that is silently lost is worse.

**Test.** `TestRevocationIsRecordedBeforeItsFileExists` fails without the fix.
