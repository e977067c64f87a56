# A refusal for a reused key of v0.1.0 became `applied` under a read-only version

- **Found by:** an independent model-run test of the [fix for restored functions](bug-rollback-applies-call-with-reused-key.md).
- **Symptom:** A call got the final `idempotency_key_reused`. After an upgrade made its function read-only, the retry was `applied`. No record changed.
- **Cause:** An outcome of format 1 refuses the unbound encoding only provisionally. The SDK then sent the current encoding to find its own
  outcome, but a read-only one checks none.
- **Fix:** In place of a read-only encoding, the SDK resolves that refusal with the versions at the outcome's position.
- **Cost:** The call is unknown if those versions have expired, or the profile may not query the outcome.
- **Test:** `TestCallThatReusesKeyOfFormat1IsRefused/refused_function_becomes_read-only` fails without the fix. The original script passes.
