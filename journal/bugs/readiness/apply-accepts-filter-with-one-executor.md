# `node apply` accepted a filter that reached one executor

**Found by** a model-run test of the operator's tools.

**How it showed.** With wrong addresses for two of three executors, both filters of the last row were "working again", and no write got a receipt.

**Cause.** `apply` required one inner connection, and the last row needs g+1.

**Fix.** It waits for the [required links](cut-off-executor-stays-ready.md), which replace the count of inner connections.

**Cost.** None known.

**Tests.** `TestNodeWithoutRequiredLinksIsNotReady` and `TestReloadWaitsForRequiredLinksUnlessTheirPeersHaveFailed`.
