# `node apply` took a state transfer for progress

**Found by** a model-run test of the operator's tools.

**How it showed.** With wrong addresses for the last filter row, `apply` on an executor printed "working again".

**Cause.** Any higher height counted as proof of work, and an executor can fetch a checkpoint's state from its peers without a filter.

**Fix.** `apply` also waits for the node's [required links](cut-off-executor-stays-ready.md). It excuses only peers that have failed and kept their addresses.

**Failed attempt.** The first version did not excuse outer neighbors that had never connected, so a filter waited for orderers whose certificates had expired. A model-run test of the change found that
(`TestReloadDoesNotWaitForUnmovedPeersThatNeverConnected`).

**Cost.** None known.

**Test.** `TestReloadWaitsForRequiredLinksUnlessTheirPeersHaveFailed`.
