# The audit calls a dependency's block possibly forged, if the orderers prune it meanwhile

**Open.**

**Found by** a model-run test of audits under a log retention, in three of three runs.

**Symptom.** After an orderer's replacement, an audit that overlaps a dependency's pruning fails with "which retired keys may have forged", although all orderers are honest.

**Cause.** `confirmCurrent` runs last, and requires that f+1 orderers still have exactly the block that the vectors name.

**No fix was tried.** The audit could confirm that block as soon as it reads it, or else a later one.

**Test.** `TestKnownBugDependencyThatIsPrunedDuringTheAuditCountsAsForged`.
