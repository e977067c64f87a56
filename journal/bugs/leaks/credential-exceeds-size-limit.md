# A profile did not open if a collection had over about 1,000 dependencies

- **Found by:** a rerun of the model-written script `bundle-exceeds-frame`, before the release of the change that caused it.
- **Symptom:** With 2,048 shared collections, opening a profile failed with `credential of 8320 bytes exceeds 8192`.
- **Cause:** [An earlier fix](earlier-client-reads-later-collection.md) made a credential list every current dependency.
- **Fix:** With over 128 dependencies, a profile without `--scope` has one flag for those in the collection's descriptor, and
  lists only the added ones, which are at most 128. A descriptor never changes, so the flag covers no later collection.
- **Cost:** One more field in a credential, which format 1 ignores.
- **Tests:** `TestProfileOpensWithMaximumDependencyCount`, `TestDescriptorScopeCoversNoAddedDependency`.
