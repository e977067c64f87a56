# An outcome query got different answers before and after a base

- **Found by:** a model-run test of retentions with scoped profiles.
- **Symptom:** An executor exited at every start with `stored state differs from the cluster's stable checkpoint`.
- **Cause:** A base drops the list of collections that an outcome's transaction read. Executors without the base compared that list with
  the profile's scope and answered `unauthorized`, and the others answered `history_pruned`.
- **Fix:** The query reduces an outcome before the earliest position as a base does, and only then checks the scope.
- **Cost:** While a cluster also has executors of v0.3.0, those can still give the other answer.
- **Test:** `TestOutcomeBeforeTheEarliestPositionIsPrunedInEveryScope`.
