# A client never followed an upgrade if its cached version was unauthorized

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** A read-only client had cached a version that declares a write. Its calls stayed `unauthorized` after an upgrade removed the write.

**Cause.** Executors check a call's keys before its version, and the SDK fetched the versions again only after two refusals.

**Fix.** It also fetches them after `unauthorized`, and after the last retry for `dependency_pending` or `result_too_large`.
A call that times out with `minimum_not_reached` makes the next one fetch them.

**Cost.** Those failures take one more round trip.

**Test.** `TestContracts/upgrade_that_changes_the_required_scope` and `TestSDK/false_position_of_a_scoped_profile`. The original script passes.
