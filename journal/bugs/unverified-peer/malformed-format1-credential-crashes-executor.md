# A malformed credential in a block of v0.1.0 crashes an executor

**Open.** Found by a model-written test of another bug.

**Symptom.** An executor panics when it executes a block of format 1 with a cross-shard submission whose credential is malformed. The orderers of v0.1.0 could not check a credential,
so a modified client could have that ordered. It affects an executor that has yet to execute the block after the upgrade.

**Cause.** Format 1 plans the keys of a rejected cross-shard transaction too. `ListFormat1ClientIDs` then reads the missing credential, where v0.1.0 used a client ID of zeros.

**Test.** `TestKnownBugMalformedCredentialInFormat1BlockCrashesExecutor`.
