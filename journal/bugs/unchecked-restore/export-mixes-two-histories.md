# `backup export` mixed the states from before and after a restore

- **Found by:** a model that read the code, and reproduced on real processes.
- **Symptom:** A surviving executor was backed up between `node apply` and its start. An export with another shard's later backup had the first shard's abandoned writes, without an error.
- **Cause:** The export compared the restarts in the nodes' configurations, which precede those in their stores.
- **Fix:** It also asks each store's last header whether a restart has abandoned the exported position. That covers the backups of v0.3.0.
- **Cost:** None.
- **Test:** `TestSurvivingShardsLaterWritesAreExportedBeforeTheRestore`.
