# The retry of a refused call got the receipt `applied`

**Found by** an independent model-run test of the clients.

**Symptom.** A call got the final refusal `contract_upgraded`. Under a later version that only reads, its retry applied. No record changed.

**Cause.** A read-only transaction looks for no fence, and the SDK's search of the replaced versions' shards ignored fences.

**Fix.** If that search finds a fence, the SDK sends the unbound encoding, which gets the fence's refusal.

**Cost.** Such a retry needs every shard.

**Test.** `TestContracts/refusal_and_rollback`.
