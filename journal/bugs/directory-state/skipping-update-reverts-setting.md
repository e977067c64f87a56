# An update that skipped a lost revision reverted that revision's certificate lifetime

**Found by** a model-run test of the operator's tools.

**How it showed.** One node had a lost update with another certificate lifetime. It accepted the restored directory's next update, with the earlier lifetime.

**Cause.** A node compares its certificate with the update's tag of its revision, and the directory had no tag of a revision that it had skipped.

**Fix.** A skipped revision gets a tag, which no certificate of the lost copy has.

**Test.** `TestUpdateThatSkipsLostRevisionCannotRevertLifetime`.
