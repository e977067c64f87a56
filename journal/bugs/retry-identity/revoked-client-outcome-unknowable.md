# Nobody could learn whether a revoked client's last payment had applied

**Found by** a model-written review of the journal and the manual of v0.1.0.

**Symptom.** The revoked profile's retry ended `unknown`, and a new profile found no outcome.

**Cause.** Outcome records were stored under the profile's public key.

**Fix.** Format 2 stores them under the client's name, so a profile that is reissued with that name gets the first receipt. It
needed no further change. The revoked profile still learns nothing, since a result can hold records.

**Tests.** `TestReissuedProfileFindsOutcomeOfRevokedProfile`, and `TestContracts/repeat_of_a_revoked_client` on real processes.
