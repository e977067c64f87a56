# A client read a collection that was created after its profile

- **Found by:** an independent model-run test of credentials.
- **Symptom:** A supplier's profile without `--scope` scanned a later shared collection through its private one.
- **Cause:** Its credentials covered all dependencies, also those adopted later.
- **Fix:** A new credential lists the current dependencies. One from v0.1.0 covers only dependencies that started in
  format 1.
- **Second fix:** It still covered one that v0.1.0 created after it, and a descriptor has no creation time. But the profile has a
  credential for each collection of its time. From format 2, a dependency outside the descriptor needs that credential's signature,
  which the SDK attaches. The development profiles of v0.1.0 keep the later collections that its manual promised them.
- **Cost:** 8 bytes per dependency in a credential, and so in each submission. For a profile of v0.1.0, 72 bytes per added
  dependency; the credential's limit of 8 KiB holds about 110 of those.
- **Tests:** `TestClientWithoutScopeListsOnlyCurrentCollections`, `TestWildcardCredentialCoversNoLaterCollection`,
  `TestWildcardCredentialCoversNoLaterCollectionOfFormat1`. The original script passes, and so does one with profiles and a
  collection of v0.1.0, which failed before the second fix.
