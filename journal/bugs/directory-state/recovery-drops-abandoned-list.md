# After `company recover`, a replaced orderer was no longer ready

- **Found by:** an independent model-run test of commit a687abf, which caused it, before its release.
- **Symptom:** The backup predated a collection's abandonment. After the next update, an orderer that was replaced since stayed not ready.
- **Cause:** The recovery took the list of abandoned collections only from the backup, so the update removed it from the orderers.
- **Fix:** The recovery also adopts the list on which f+1 orderers agree.
- **Cost:** None.
- **Test:** `TestRecoveryKeepsAbandonedCollection`.
