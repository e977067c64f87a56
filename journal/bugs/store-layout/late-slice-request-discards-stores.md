# A late request for values made a whole cluster discard its stores

- **Found by:** a model-run test with one faulty executor, which repeated its own earlier requests.
- **Symptom:** All three executors of another shard logged `store is corrupt; continuing from an empty one`, without any disk damage.
- **Cause:** The requested block had loaded staged values that a base had since omitted. Any absent record counted as corruption, and any error in a peer's request stopped the node.
- **Fix:** A request for a block before the checkpoint that scheduled the base gets no answer. Only a failed checksum or a short or missing file
  is `kv.ErrCorrupt`. Any other absent or invalid record is `kv.ErrInconsistent`, which keeps the store, and a peer's request that causes it is logged and dropped.
- **Cost:** A shard that lags behind a fetched base gets those values from the other executors.
- **Test:** `TestValuesOfBlockBeforeTheBasesCheckpointAreUnavailable` and `TestOnlyDiskDamageInARequestStopsTheExecutor`.
  `TestNoRequestOfAPeerStopsAnExecutor` asks for every height and position around a join block and the bases.
