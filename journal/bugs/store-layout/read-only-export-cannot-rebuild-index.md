# An export failed on an index that v0.3.0 had merged

- **Found by:** a model-run test of backups. No release had the bug.
- **Symptom:** `backup export` ended with `pebble: read-only` on an intact backup of v0.3.0. `node export-state` opens its copy with the same code.
- **Cause:** The fix of [killed exports](../inferred-erasure/killed-export-leaves-store-copy.md) made the copy read-only. Opening a collection still
  tried to delete an index from which v0.3.0 had dropped expired records.
- **Fix:** A read-only store ignores that index and builds it again as a node does, but in files without names and without a manifest.
- **Rejected:** The old runs can expose replaced outcomes, so `export-state` would depend on merges. An index in memtables alone has no bound.
- **Cost:** Such an export reads the collection's whole value log, and needs space for its index. The time was not measured.
- **Test:** `TestReadOnlyStoreRebuildsIndexThatAnEarlierReleaseMerged`.
