# After one failed reload, a removed user kept access

**Found by** a model-run test of the gateway's users.

**How it showed.** One edit removed a user and added another, whose token's directory arrived 3 s later. The gateway never loaded the files, which were then valid.

**Cause.** A failed reload was repeated only after a change of a file that it had reached. The cause of a failure can lie elsewhere, such as in an absent directory or a full disk.

**Fix.** A failed reload is repeated at every check. The checks run every 0.5 s instead of every second, which left no time for the reload within the promised second.

**Cost.** While a file is invalid, the gateway reads its files twice a second.

**Test.** `TestFailedReloadIsRepeatedAndLoggedOnce`.
