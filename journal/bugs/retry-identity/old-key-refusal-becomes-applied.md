# A refusal for a reused key of v0.1.0 became `applied` under a read-only version

- **Found by:** an independent model-run test of the [fix for restored functions](rollback-applies-call-with-reused-key.md).
- **Symptom:** A call got the final `idempotency_key_reused`. After an upgrade made its function read-only, the retry was `applied`. No record changed.
- **Cause:** An outcome of format 1 refuses the unbound encoding only provisionally. The SDK then sent the current encoding to find its own
  outcome, but a read-only one checks none.
- **Fix:** In place of a read-only encoding, the SDK resolves that refusal with the versions at the outcome's position.
- **Cost, and open:** A call that reuses such a key, read-only or not, can stay unknown in three cases. It changes nothing, but gets no receipt,
  which breaks "Progress". No fix was attempted. The first and the third repeat on a deployment of v0.1.0, with calls that write.
  - The key has outcomes on two shards under different versions, and the call checks both. The SDK uses only the first, but trying each would
    not help: executors need one encoding with the versions of all (`TestKnownBugCallThatReusesKeyOfFormat1StaysUnknown`).
  - The outcome's versions have expired, so nobody can rule out that it is the call's own (the same test).
  - The profile may not query the outcome, so the SDK lacks its position (`TestKnownBugReusedKeyStaysUnknownWithoutOutcomeQuery`).
- **Test:** `TestCallThatReusesKeyOfFormat1IsRefused/refused_function_becomes_read-only` fails without the fix. The original script passes.

**Superseded** by [a reason of its own](../../format1-outcome-mismatch.md), which closes the open cases.
