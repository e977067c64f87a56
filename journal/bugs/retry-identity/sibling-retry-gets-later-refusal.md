# A retry of an applied transaction of v0.1.0 got another profile's later refusal

- **Found by:** an independent model-run test of the [client index](sibling-profile-repeats-format1-transaction.md), before its release.
- **Symptom:** Under v0.1.0 one profile paid, and the retry of a second one with the same name was refused. After the upgrade, a third one's
  retry and outcome query got that refusal.
- **Cause:** Executors took the first outcome in the order of the client index, or of the keys that the profile lists.
- **Fix:** After the profile's own outcome, they take the earliest applied one, and otherwise the earliest refusal. Blocks of format 1 are unaffected.
- **Open:** If indexed profiles used one idempotency key for different operations, only the selected outcome is compared. A third profile's
  retry of the other operations is refused as a reuse, unless it lists their sender's key. That breaks "At most once", since the retry does not get
  the first receipt, and a caller who then chooses a new key pays twice. It repeats on a deployment of v0.1.0, where the sender's and a reissued profile
  get the receipt (`TestKnownBugSiblingRetryOfUnselectedOutcomeIsRefused`). The lookup would have to carry the retry's digest,
  which changes the keys that shards exchange. That was not attempted.
- **Cost:** A hit reads the outcomes of all indexed keys of the name, at most 64. The load budget counts only the selected one.
  That breaks no guarantee. The budget bounds memory, and a lookup holds two outcomes at a time. The other reads take nothing from another client's
  share, and an outcome query's work still has a fixed bound, although it is charged one seek. They do take time, which was not measured:
  up to 63 results of 2 MiB per lookup, if that many profiles stored them under one idempotency key before the format change. No client can add one afterwards.
- **Tests:** `TestEarliestAppliedOutcomeOfOtherProfilesHasPrecedence` and `TestOwnOutcomePrecedesThoseOfListedProfiles` fail without the fix.
  The original script passes.

**Closed** by the [mandatory reissue of profiles](sibling-profile-repeats-format1-transaction.md).
