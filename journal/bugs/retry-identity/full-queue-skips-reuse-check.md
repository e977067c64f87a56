# A full queue let a reused idempotency key pay again

- **Found by** an independent model-run test of an earlier fix, before its release.
- **Symptom:** With a queue limit of 50, 200 keys that were each reused on another shard paid 293 times. With the default limit, 20,000 paid 20,033 times.
- **Cause:** The queries for a reused key failed on the other shards' queue limits, or timed out behind the client's own backlog.
  The SDK took both for a stopped shard.
- **Fix:** These queries do not count against the limit, and the SDK waits while the shard answers earlier ones.
- **Cost:** A slow shard that still answers delays the other shards' writes with a chosen key, by up to about half of their timeout.
- **Tests:** `TestSDK/key_reused_with_full_queues` fails without the fix. `TestReuseSearchWaitsOnlyWhileShardAnswersOthers` covers the wait.
  The original script passes.
- **Failed attempt:** Giving up on a busy shard after about 1 s of silence let 3 of 20,000 pay again in one of two runs. With 10 s, none did in six runs.
