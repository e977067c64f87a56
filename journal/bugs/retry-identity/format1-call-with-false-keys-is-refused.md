# A modified client got a final refusal of its applied call

**Found by** a model-written review of [the search for outcomes of format 1](format1-call-executes-after-upgrade.md), and reproduced in a test of the executors.

**Symptom.** A call applied in format 1. In format 4, the same call with false declared keys on another shard got the final refusal `contract_failed`. Calls of later formats had the same fault.

**Cause.** The declared keys select the shards that look for an outcome, and executors recorded refusals that preceded their comparison with the contract's.
Those were the mismatch itself, a future version, an earlier operation's refusal, and the four refusals before execution.

**Fix.** From format 4 on, executors run the remaining key functions before they record a refusal. If the keys differ, or the version is a future one, the refusal is provisional.
Every client since v0.2.0 treats that as no outcome. Earlier formats [withhold the request](../unverified-peer/forged-refusal.md) from the proof, as before.

**Rejected.** Checking all keys before the first operation runs each key function twice in transactions that apply. A second budget for the check would double what a client can make executors compute.

**Cost.** A refused transaction spends the steps of the key functions that had not run.

**The remainder.** A transaction that had used the most steps that any can have kept its final refusal without the check, since an unmodified client needs one for an endless call. It now gets that refusal only
after it has [checked every shard](modified-client-executes-call-again.md) for an outcome. If it declares no write, it is a read: nothing is recorded, and its proof shows no request.
`idempotency_key_reused` stays final too: it needs another use of the key on that shard, which is [a false claim](modified-client-executes-call-again.md).

**Tests.** `TestFalseBindingOfAppliedFormat1CallGetsNoFinalRefusal`, `TestModifiedClientExecutesCallOnceFromFormat4`, `TestFalseKeysAfterEndlessCallGetNoFinalRefusalOfAppliedTransaction`.
