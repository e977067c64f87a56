# A member that updated late could never execute a new collection

**Found by** a model-run test of retentions, on v0.3.0.

**Symptom.** Three of four members started a collection and read `all`. The fourth updated more than the retention of `all` later, and its executors stayed at height 0.

**Cause.** As in [the late join](late-join-misses-pruned-dependency.md): its executors did not know the dependent.

**Fix.** The same hold, which covers a founder like an added member.

**Cost.** The same.

**Test.** `TestFounderThatUpdatesLateExecutesEveryRead`.
