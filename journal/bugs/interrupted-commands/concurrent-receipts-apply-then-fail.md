# Concurrent commands with one `--receipt` path all applied, and then failed

**Found by** an independent model-run test of the clients.

**How it showed.** Four transactions applied, and three of the commands exited with 1.

**Cause.** The fix for killed commands only checked the path, and no longer reserved it.

**Fix.** The command holds a `flock` on `.FILE.reserved` from before the send until the receipt is saved. The others
fail before they send. A backup or token that loses such a race has changed nothing, so they take no lock.

**Cost.** A killed command leaves that empty file, which the retry removes. A file system without locks has no
reservation.

**Tests.** `TestReceiptPathIsReservedUntilSaved`.
