# A revoked development profile worked in a later collection

- **Found by:** an independent model-run test of credentials.
- **Symptom:** A profile from `cordon dev up` was revoked, and then read and wrote a new collection.
- **Cause:** It had one credential for all collections, and a later collection's log lacks earlier revocations.
- **Fix:** Development and benchmark profiles have one credential per current collection, as issued ones do. Such a
  credential from v0.1.0 covers only collections that started in format 1.
- **Cost:** One signature per collection when a development profile is written.
- **Tests:** `TestClientWithoutScopeListsOnlyCurrentCollections`, `TestWildcardCredentialCoversNoLaterCollection`. The
  original script passes.
