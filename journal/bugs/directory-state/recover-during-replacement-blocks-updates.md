# A company directory that was lost during a replacement never updated the executors again

- **Found by** an independent model-run test of the operator's tools.
- **Symptom:** The executors applied a replacement, and the directory and the other updates were lost. After `company recover`, they
  refused every update, because it lacked that replacement.
- **Cause:** The recovery took the company's manifest only from orderers and filters, which apply an update after the executors.
- **Fix:** It takes a later manifest and revision on which g+1 executors of one cluster agree.
- **Cost:** The operator must pass those executors' configurations.
- **Test:** `TestOldCompanyDirectoryRecoversReplacementFromExecutors` fails without the fix. Both original scripts pass.
