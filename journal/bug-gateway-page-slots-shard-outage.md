# Pages of a stopped shard blocked those of the running ones

- **Found by** an independent model-run test of the gateway.
- **Symptom:** With 70 histories waiting for a stopped shard, one on a running shard took 14 s.
- **Cause:** All shards of a collection shared its slots for pages and streams.
- **Fix:** A query of one shard takes a slot of that shard. Queries of several shards still share theirs, so with three or more
  shards, `/values` with keys on two running ones can wait behind those that need a stopped one.
- **Cost:** The bound on pages and streams grows with the number of shards.
- **Test:** `TestSilentShardTakesNoSlotsOfAnother` fails without the fix. The original script passes.
