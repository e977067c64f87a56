# A restored directory could not repeat a lost replacement of an executor

**Found by** a model-run test of the operator's tools.

**How it showed.** The directory was lost during a resharing, before any update. The survivors refused the repeated transcript as abandoned.

**Cause.** The backup counted the request's serial on from its own value, and so used the lost request's again. No revision had changed, so nothing asked for a recovery.

**Fix.** Every serial is at least the time in seconds, as after a restore or a recovery.

**Cost.** The serial is the new executor's certificate generation, so a partner can read the time of the replacement from the manifest.

**Test.** `TestRestoredDirectoryRepeatsLostResharing`.
