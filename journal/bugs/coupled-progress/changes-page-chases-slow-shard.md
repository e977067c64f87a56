# `/changes` timed out while one shard was slow and written steadily

- **Found by** an independent model-run test of the clients.
- **Symptom:** With two shards, 25 puts a second and 300 ms each way to one shard, every `GET /changes` gave 503 after 15 s. Scans took 2 s.
- **Cause:** `GetChangePage` read until no shard had buffered rows. The slow shard answered from a later block, so it had rows past the
  other's horizon in every round. The page ran all 32 rounds, which share the gateway's `--timeout`.
- **Fix:** A page ends once it covers the lowest horizon of its first round. Its cursor and `Watch` are unchanged.
- **Tests:** `TestChangePageEndsAtTheFirstHorizon` and `TestFeedReachesFirstHorizonAlthoughOneShardHasLaterRows`.
- **Cost:** A change that is concurrent with the request may come one page later.
- **Not changed:** A page that needs several rounds for a backlog still fails as a whole at the timeout. A lower `limit` needs fewer rounds.
