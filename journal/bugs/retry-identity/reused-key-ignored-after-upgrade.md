# A call that was refused for a reused key applied after a contract upgrade

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `put, call` applied, and `call, put` under the same key was refused with `idempotency_key_reused`. After an
  upgrade moved the call's key to another shard, the refused request applied too.
- **Cause:** The SDK's search of replaced versions discarded that final refusal. It also asked only an encoding's replying
  shard, and ignored an outcome from before that encoding's versions.
- **Fix:** The search asks every shard that an earlier encoding checks. It returns the refusal unless the current encoding
  would find an outcome itself.
- **Cost:** After a recent upgrade, a retry may need more outcome queries: one per checked shard, or two for a reused key.
- **Test:** `TestContracts/reused_key_after_an_upgrade`. The original script passes.
