# A scoped client sees the positions of all dependencies (open)

- **Found by:** the model-written promise check of v0.1.0.
- **Symptom:** A client that may read only one collection follows the activity of its dependencies in its own receipts.
- **Cause:** A transaction's ID is defined to record the position of each dependency.
- **Failed attempt:** Executors set the entries outside the scope to zero in the reply, which removed the violation in the test.
  In the simulator the client still found the exact position, 3: orderers accepted the minimums 1 to 3, and rejected 4 with
  `MINIMUM_NOT_REACHED`. One transaction also had different IDs for different profiles, so the change was discarded.
- **What a fix needs:** Orderers that know a client's scope, which is now only in its encrypted credential, and another definition of the ID.
- **Test:** `TestKnownBugScopedClientSeesPositionsOfAllDependencies`.
