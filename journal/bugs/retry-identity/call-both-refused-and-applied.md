# One call had a valid "refused" receipt and a valid "applied" receipt

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** After an upgrade removed a function, a call was refused with `contract_upgraded`. After a rollback, its repeat applied.
Also, the repeat of an applied call under a later version, with `IsFirstAttempt`, got a valid `idempotency_key_reused`.

**Cause.** The first refusal was not recorded. The second compared digests that include a call's version and keys, which `IsProofOf` ignores.

**Fix**, from format 2.

- Both refusals are *provisional*, and have no valid proof. The outcome record also has a digest without versions and keys.
  After a provisional `idempotency_key_reused`, the SDK fetches the receipt under the version that ran.
- If the installed version rejects the call, the SDK sends it without a version. That encoding checks every shard for an
  outcome, and otherwise refuses the call for good, with a [fence](../coupled-progress/rejected-call-stalls-partner-shard.md) on each.
- Proofs of these two refusals in format 1 no longer verify.

Returning the first result to every version would have been simpler, but its proof would name a version and keys that never ran.

**Cost.** A final `contract_upgraded` takes one more transaction, which needs all shards. Parsing hashes a call twice, and its
outcome record has 34 more bytes. A call that reuses a key from before both the format change and an upgrade of its contract ends `unknown`
once that upgrade is [36 hours old](old-reused-key-stays-unknown.md).

**Tests.** `TestCallHasOneFinalOutcomeAcrossUpgrades`, `TestProvisionalRefusalHasNoValidProof` and `TestContracts/refusal_and_rollback`.
The original script passes. The promise check now requires that `contract_upgraded` is final. `TestContracts/upgrade_during_that_search`
accepted a refusal followed by an application, and now requires one receipt for both submitters.
