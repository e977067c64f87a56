# A malformed credential in a block of v0.1.0 crashed an executor

- **Found by** a model-written test of another bug.
- **Symptom:** An executor panicked when it executed a block of format 1 with a cross-shard submission whose credential was malformed. The orderers of v0.1.0 could not check a credential,
  so a modified client could have that ordered. It affected an executor that had yet to execute the block after the upgrade.
- **Cause:** Format 1 plans the keys of a rejected cross-shard transaction too. `ListFormat1ClientIDs` then read the missing credential.
- **Fix:** It takes the ID from the submission's client hash, which is zero without a credential. By its source, v0.1.0 did the same. No golden log has such a submission.
- **Test:** `TestMalformedCredentialInFormat1BlockChangesNothing`.
