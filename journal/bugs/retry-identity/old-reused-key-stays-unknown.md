# A call that reused an idempotency key of v0.1.0 stayed unknown

- **Found by:** an independent model-run test of an earlier fix, before its release.
- **Symptom:** v0.1.0 refused a call for a reused key after a contract upgrade. After the format change, every retry ended `unknown`.
- **Cause:** An outcome of format 1 may be the call's own under another version, so the refusal was provisional unless the
  call named the installed version and that version was older than the outcome. A contract that was first installed after
  the outcome had the same effect.
- **Fix:** The refusal is final under the version that was installed at the outcome's position, or if there was none. The SDK
  returns it unless the current encoding would find an outcome on another shard.
- **Cost:** None measured. The call still ends `unknown` once that version was replaced 36 hours ago, since the SDK no longer searches it.
  That breaks no promise: the outcome is older still, and keys are compared for only 24 hours.
- **Tests:** `TestCallThatReusesKeyOfFormat1IsRefused` and `TestHasVersionsOfUsesTheVersionAtPosition`. The original script passes.

**Superseded** by [a reason of its own](../../format1-outcome-mismatch.md), which closes the open cases.
