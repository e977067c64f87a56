# Two tests of snapshot space depend on the size of submissions

**Open.** `TestSnapshotsOfSeveralCollectionsFitFreeSpace` and `TestUnderstatedStoreCostDoesNotOverfillDisk` failed when unscoped credentials became 7 bytes shorter.
The condition `len(collection.Dependencies) > 1` in `buildUnscopedCredential` was added after that failure. It keeps the earlier size, and so hides the failure.
Remove it to reproduce that.

One collection then writes 162 KB before the other decides whether to fetch a snapshot, and the test's free space does not fall meanwhile. That suggests
a wrong disk model in the test, but three corrections of the model all failed too. The executor may really overestimate its free space.
