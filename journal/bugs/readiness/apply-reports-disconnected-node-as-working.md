# `node apply` reported a disconnected node as working

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** Under load, an update with wrong addresses applied with exit status 0, and the executor received no
further block.

**Cause.** `apply` counted blocks from between its first status request and the reload as progress. A filter reports no
wait at all when it reaches no inner neighbor.

**Fix.** Progress counts from the first status after the reload. A node that had a connection to the next tier inward must
have one again.

**Cost.** `apply` may wait for one more block.

**Tests.** `TestDisconnectedNodeHasNotResumed`.

**It returned.** That fix covered only the blocks from before the reload, and a state transfer raises the height too. `apply` now waits for the
[required links](../readiness/cut-off-executor-stays-ready.md), whatever the height.
