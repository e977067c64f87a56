# A retry with an older profile executed a call twice

- **Found by** an independent model-run test of the clients.
- **Symptom:** A call applied under a version that read a new collection. After a rollback that moved its key to another shard, a
  profile from before that collection retried it, and paid again.
- **Cause:** The search of replaced versions skipped one whose keys the profile could not encode, as if nobody could have sent it.
  The later query for a reused key hid the bug, except while the first call's shard was silent.
- **Fix:** For such a version the SDK queries every shard, and the call is unknown if one may have its outcome.
- **Cost:** For 36 hours after such a version is replaced, the older profile's calls with a chosen idempotency key need all shards.
- **Test:** `TestOlderProfileCallsContractThatReadsNewCollection` pays twice without the fix. The original script passes.
