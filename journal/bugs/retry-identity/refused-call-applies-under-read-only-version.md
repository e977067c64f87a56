# The retry of a refused call got the receipt `applied`

**Found by** an independent model-run test of the clients.

**Symptom.** A call got the final refusal `contract_upgraded`. Under a later version that only reads, its retry applied. No record changed.

**Cause.** A read-only transaction looks for no fence, and the SDK's search of the replaced versions' shards ignored fences.

**Fix.** If that search finds a fence, the SDK sends the unbound encoding, which gets the fence's refusal. A second independent test
found two cases that this missed. So for a read-only version, the SDK also keeps an earlier version's refusal of a reused key, and looks
for a fence if a replaced version rejects the call.

**Cost.** Such a retry needs every shard. For 36 hours, a keyed call of a new read-only function takes one more query.

**Tests.** `TestContracts/refusal_and_rollback` and `TestContracts/reused_key_after_an_upgrade`.
