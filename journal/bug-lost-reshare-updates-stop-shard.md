# An update after lost updates of `finish-reshare` stops the shard

**Found by** an independent model-run test of the operator's tools.

**How it shows.** The operator replaces the lost updates with `company update`, and applies the executors' first. Each `apply` succeeds,
and the shard gives no receipt until a filter of the last row has its update.

**Cause.** That update erases a survivor's old share, while the filters accept only the old generation.

**Fix.** `apply` refuses it on a running survivor that has skipped the update of `finish-reshare`, and names the order that works: the last
row of filters, and then the survivors with `--after-loss`. Until then the survivors sign with both generations.

**Elsewhere.** A repeated `finish-reshare` completed the output of a killed one, but reported a wrong transcript. It now names the output.
A repeated `node reshare` omitted the reload of a killed one. It now reloads whenever the executor has a new share.

**Limit.** An executor cannot see a filter's revision. If only the filters' updates are lost, or a survivor is stopped during its `apply`,
nothing enforces the manual's order, and the wrong one pauses receipts until the last row is updated.
`TestKnownBugSurvivorErasesShareThatFiltersNeed` shows both cases in the configurations. No fix was tried.

**Cost.** One further reload for each repeated `node reshare`.

**Tests.** `TestOperationsReplaceExecutorAfterLostUpdates` and `TestRepeatedFinishReshareNamesCompletedOutput` fail without the fix.
