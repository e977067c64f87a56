# While one cluster was down, most calls on the other shards failed

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** About 3 of 4 first calls ended `not_sent`, although their keys lay on a running shard.

**Cause.** The SDK fetched contracts from a random shard, and never tried another. `GetPosition` always asked shard 0.

**Fix.** Both start with the shard that answered last. They add the next one if the latest is unreachable, has a full queue,
or is silent for 1 s.

**Cost.** A slow answer takes one more position for each added shard.

**Test.** The outage at the end of `TestSDK`. The original script passes.
