# A killed `client revoke` left the revocation unrecorded

**Found by** an independent model-run test, as a lead, and reproduced in a Go test.

**How it showed.** The repetition failed because its output existed, while the directory still listed the client as valid.

**Cause.** The command wrote its output before the clients' records.

**Fix.** It writes the output last.

**Cost.** If the output cannot be written, the clients are listed as revoked already, and the next update refuses their certificates.

**Test.** `TestRevocationIsRecordedBeforeItsFileExists` fails without the fix.
