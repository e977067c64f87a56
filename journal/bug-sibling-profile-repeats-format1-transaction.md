# Another profile with the same name repeats a transaction of v0.1.0 (open)

**Found by** an independent model-run test, once, and then reproduced on real processes of both versions.

**How it shows.** v0.1.0 issues two profiles with one name, and one of them adds 100. After the upgrade, the other retries with the
same idempotency key, and the sum is 200. Which profile is older does not matter. The same profile, and one that is issued after
the upgrade, get the first receipt.

v0.1.0 does the same without an upgrade, and promised at-most-once only per profile. This version promised it per name, without
excepting such transactions.

**Cause.** Format 1 stores an outcome under the profile's key. Executors look under the keys that the credential lists. One of v0.1.0
lists only its own, and one of this version cannot list a key that is generated later.

**Design, not attempted.** Only the company directory has all keys of a name. It could sign them per name and collection, for the log to
order before the company's first transaction of format 2. `declareFormat1Outcomes` and `LoadOutcome` would then read that list. This adds
replicated state on every shard, and makes planning depend on it, for which too little time for tests remained. Refusing all writes
of the old profiles for 24 hours after the format change would also work, but stops every existing application.

**Workaround.** Reissue all profiles of such a name before their first retry after the upgrade.

**Test.** `TestKnownBugSiblingProfileRepeatsTransactionOfFormat1`, an expected failure, which also checks the workaround.
