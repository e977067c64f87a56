# A retry of an applied transaction of v0.1.0 got another profile's later refusal

- **Found by:** an independent model-run test of the [client index](bug-sibling-profile-repeats-format1-transaction.md), before its release.
- **Symptom:** Under v0.1.0 one profile paid, and the retry of a second one with the same name was refused. After the upgrade, a third one's
  retry and outcome query got that refusal.
- **Cause:** Executors took the first outcome in the order of the client index, or of the keys that the profile lists.
- **Fix:** After the profile's own outcome, they take the earliest applied one, and otherwise the earliest refusal. Blocks of format 1 are unaffected.
- **Limit:** If indexed profiles used one idempotency key for different operations, only the selected outcome is compared. A third profile's
  retry of the other operations is refused as a reuse, unless it lists their sender's key.
- **Cost:** A hit reads the outcomes of all indexed keys of the name, at most 64. The load budget counts only the selected one.
- **Tests:** `TestEarliestAppliedOutcomeOfOtherProfilesHasPrecedence` and `TestOwnOutcomePrecedesThoseOfListedProfiles` fail without the fix.
  The original script passes.
