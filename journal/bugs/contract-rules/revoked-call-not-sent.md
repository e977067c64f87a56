# A revoked client's repeat of an applied call ended `not_sent`

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** A new process repeated an applied call after its profile was revoked, and got `not_sent` without a reason.

**Cause.** The fetch of the contract was unauthorized, and the SDK dropped that reason.

**Fix.** The SDK passes a failed fetch's reason on. If it is `unauthorized` and the caller chose the idempotency key, the call
ends `unknown`, as it does with the contract cached. There is no cost.

**Test.** `TestContracts/repeat_of_a_revoked_client`. The original script passes.
