# A call of a removed function stalled a partner's healthy shards during its outage

- **Found by:** an independent model-run test of an earlier fix, before its release. v0.1.0 does not have this bug.
- **Symptom:** While one of a partner's shards is down, a call that only a replaced version accepts stops the collection on the
  partner's other shards, until the outage ends.
- **Cause:** The [final refusal](../retry-identity/call-both-refused-and-applied.md) checks every shard for an outcome, at every member.
  [The SDK's guard](rejected-call-stalls-healthy-shard.md) reaches only its own company.
- **Rejected designs**, from reading the code; none was implemented:
  - Each shard stores the refusal from its own record alone. If the call applied on another shard, a later version then gets a
    valid final refusal of an applied call.
  - The refusal covers only the replaced versions' shards. A later version with keys elsewhere can then apply the refused call.
  - Undoing the earlier fix restores a wrong answer, which is worse than the wait.
- **Fix:** Each shard without an outcome stores a *fence*, from its own record alone. A fence prevents execution and proves no
  refusal: a call that finds one gets a provisional answer, and the SDK then sends the unbound encoding. Only the replying cluster
  reads all shards, and the refusal is final only if all have that call's fence. `GetOutcome` applies the same rule. The encoding
  declares neither records nor a step debt, which would be further waits. Slices now differ between companies, so the budgets of a
  block use the part that they have in common.
- **Cost:** After a rollback, the repeat of a refused call takes three more round trips, and needs all shards of its own company.
- **Tests:** `TestRejectedCallStallsNoShardOfAPartner` fails without the fix. `TestRejectedCallIsFinalOnlyIfNoEncodingExecutes` tries
  every order of three encodings. The original script passes. `TestCallHasOneFinalOutcomeAcrossUpgrades` now expects the final
  refusal after a rollback from the unbound encoding, and a provisional one from the bound encoding.
