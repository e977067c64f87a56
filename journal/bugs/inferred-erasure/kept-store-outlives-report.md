# A node reported an erasure beside a damaged store that had the value

- **Found by:** the model-written test that searches all of a node's files at each report.
- **Symptom:** After a repair, `data.corrupt-TIME` had the purged plaintext while the executor reported its erasure.
- **Cause:** The report covered only the current store. The manual told the operator to delete the others, and nothing showed whether any existed.
- **Fix:** While a corrupt or an unconverted store exists, the node reports no erasure, and `cordon status` names the path.
- **Rejected:** Deleting it. It may have the last copy of a block that the node does not know it lacks, and it is the evidence of the damage.
- **Cost:** After a repair, a collection with a retention shows a problem until the operator has deleted that directory.
- **Tests:** `TestErasureReportWaitsForDeletionOfEarlierStores` and `TestNoNodeReportsAnErasureWhileItHasTheValue`.
