# A call of v0.1.0 could execute again after an upgrade of its contract

- **Found by** a model-written review, and listed as a limit since.
- **Symptom:** Outcomes of format 1 never expire. From 25 hours into format 3, a retry no longer found one if an upgrade had moved the call's keys to other shards.
- **Cause:** The client stopped searching all shards once the outcomes of format 2 had expired, and the key's shard knows no earlier outcome.
- **Fix:** In a collection that started in format 1, a call of any version but the first keeps searching all shards. If it finds an outcome elsewhere, it sends the encoding that meets it, so executors answer `key_used_before_upgrade` instead of refusing.
- **Cost:** Such a call with a chosen key needs all shards, and up to three round trips.
- **What remained:** A modified client could still [get a refusal](format1-call-with-false-keys-is-refused.md) of its own applied transaction of v0.1.0.
- **Tests:** `TestCallFindsOutcomeOfFormat1OnAnyShard`. No program writes format 1 any more, so a copy without a claim stands in for the old outcome.
