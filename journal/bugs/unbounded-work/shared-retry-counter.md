# Retries for steps used up those for a key rotation

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** Calls that had waited 12 times for steps ended `unknown (wrong_key_epoch)` at a rotation.

**Cause.** One counter was compared with both limits.

**Fix.** Each limit has its own counter. There is no cost.

**Test.** `TestStepShortagesLeaveRetriesForOtherReasons`. The original script passes.
