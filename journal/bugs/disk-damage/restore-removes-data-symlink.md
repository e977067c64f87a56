# `node restore` removed a symbolic link to the data directory

**Found by** an independent model-run test of the operators' tools.

**Symptom.** With `data` a link to a volume that held the current store, `restore` exited with 0, and wrote the older store beside the configuration.

**Cause.** `os.Remove` served as the check for an empty directory, and removes a link whatever its target holds.

**Fix.** `restore` resolves the link first, and refuses one without a target. It costs nothing.

**Test.** `TestRestoreFollowsSymbolicLink`. The case passes.
