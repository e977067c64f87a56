# `node apply` ignored the links to other shards

**Found by** a model-run test of the operator's tools.

**How it showed.** With wrong addresses for another shard's executors, every `apply` succeeded, and the next cross-shard transaction stopped the collection.

**Cause.** An executor dialed another shard only for its first message, so an idle one had no broken link to report.

**Fix.** g+1 executors of each other shard are among the [required links](cut-off-executor-stays-ready.md), which a node dials at its start.

**Cost.** That of the required links.

**Tests.** `TestNodeWithoutRequiredLinksIsNotReady` and `TestReloadWaitsForRequiredLinksUnlessTheirPeersHaveFailed`.
