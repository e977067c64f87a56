# A second recovery from one backup reused a key epoch

**Found by.** An independent model-run test of the fixes to the operators' procedures.

**How it showed.** The executors refused the rotation after the second recovery, since they had the lost one's key in that epoch.

**Cause.** Each recovery skipped the same 16 key epochs.

**Fix.** It skips 16 more for every 100 revisions, which each earlier recovery has added, up to 256.

**Cost.** An epoch still repeats if no orderer was updated between the recoveries, or past that limit. The executors then refuse it, and
`company recover` with all orderers withdraws it.

**Test.** `TestSecondRecoveryFromOneBackupSkipsMoreKeyEpochs`.
