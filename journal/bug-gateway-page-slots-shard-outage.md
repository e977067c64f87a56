# Pages of a stopped shard blocked those of the running ones

- **Found by** an independent model-run test of the gateway.
- **Symptom:** With 70 histories waiting for a stopped shard, one on a running shard took 14 s.
- **Cause:** All shards of a collection shared its slots for pages and streams.
- **Fix:** A query of one shard takes a slot of that shard. `/values` of several shards has slots apart from the scans, which need all.
- **Still open:** With three or more shards, `/values` of two running ones can wait behind others that need a stopped one
  (`TestKnownBugValuesOfSeveralShardsShareSlots`). Any two sets of shards that share slots have this effect, and slots for every
  set would not bound the memory of partial results.
- **Cost:** The bound on pages and streams grows with the number of shards.
- **Test:** `TestSilentShardTakesNoSlotsOfAnother` and `TestStalledScansTakeNoSlotsOfValues` fail without the fix. The original script passes.
