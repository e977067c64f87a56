# A call of a removed function stalls a partner's healthy shards during its outage (open)

- **Found by:** an independent model-run test of an earlier fix, before its release. v0.1.0 does not have this bug.
- **Symptom:** While one of a partner's shards is down, a call that only a replaced version accepts stops the collection on the
  partner's other shards, until the outage ends.
- **Cause:** The [final refusal](bug-call-both-refused-and-applied.md) checks every shard for an outcome, at every member.
  [The SDK's guard](bug-rejected-call-stalls-healthy-shard.md) reaches only its own company.
- **Rejected designs**, from reading the code; none was implemented:
  - Each shard stores the refusal from its own record alone. If the call applied on another shard, a later version then gets a
    valid final refusal of an applied call.
  - The refusal covers only the replaced versions' shards. A later version with keys elsewhere can then apply the refused call.
  - Undoing the earlier fix restores a wrong answer, which is worse than the wait.
- **Remaining design:** Each shard stores a marker that prevents execution but proves no refusal, and only the replying cluster
  reads all shards. That changes slices, outcome queries and the SDK's search.
- **Test:** the case `rejected-call-stalls-partner-shard` still shows the bug.
