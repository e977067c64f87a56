# `company recover` dropped the key delegations

**Found by** an independent model-run test of the operator's tools, in the fix that added delegations.

**Symptom.** Two orderers were replaced during an agreement, and the directory was lost after only the executors had the new
collection. After `recover`, the collection never started.

**Cause.** Only orderers' configurations held the delegations.

**Fix.** Every node's configuration holds them, and `recover` takes them with the descriptor.

**Cost.** A certificate of 96 bytes per delegation in each configuration. They are public.

**Test.** `TestRecoveryKeepsDelegationsThatOnlyExecutorsHave`.
