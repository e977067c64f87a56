# An update after lost updates of `finish-reshare` stops the shard

**Found by** an independent model-run test of the operator's tools.

**How it shows.** The operator replaces the lost updates with `company update`, and applies the executors' first. Each `apply` succeeds,
and the shard gives no receipt until a filter of the last row has its update.

**Cause.** That update erases a survivor's old share, while the filters accept only the old generation.

**Fix.** The company directory [refuses that update](../../step-order.md), and `finish-reshare` writes the lost ones again.

**Elsewhere.** A repeated `finish-reshare` completed the output of a killed one, but reported a wrong transcript. It now names the output.
A repeated `node reshare` omitted the reload of a killed one. It now reloads whenever the executor has a new share.

**Cost.** One further reload for each repeated `node reshare`.

**Tests.** `TestOperationsReplaceExecutorAfterLostUpdates` and `TestRepeatedFinishReshareNamesCompletedOutput` fail without the fix.
