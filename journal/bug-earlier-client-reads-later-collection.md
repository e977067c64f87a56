# A client read a collection that was created after its profile

- **Found by:** an independent model-run test of credentials.
- **Symptom:** A supplier's profile without `--scope` scanned a later shared collection through its private one.
- **Cause:** Its credentials covered all dependencies, also those adopted later.
- **Fix:** A new credential lists the current dependencies. One from v0.1.0 covers only dependencies that started in
  format 1. It still covers one that v0.1.0 created after it, since a descriptor has no creation time; revoking and
  reissuing the profile ends that.
- **Cost:** 8 bytes per dependency in a credential, and so in each submission.
- **Tests:** `TestClientWithoutScopeListsOnlyCurrentCollections`, `TestWildcardCredentialCoversNoLaterCollection`. The
  original script passes.
