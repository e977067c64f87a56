# A scoped client sees the positions of all dependencies (open)

- **Found by:** the model-written promise check of v0.1.0.
- **Symptom:** A client that may read only one collection follows the activity of its dependencies in its own receipts.
- **Cause:** A transaction's ID is defined to record the position of each dependency.
- **Rejected design**, from reading the code: hiding the entries outside the scope. One transaction would have different IDs for
  different profiles, and a scoped client could no longer pass its ID to another's `ObservePosition`. The positions would still leak:
  a client can search for them with a submission's minimums, which orderers answer without seeing its credential.
- **Test:** `TestKnownBugScopedClientSeesPositionsOfAllDependencies`.
