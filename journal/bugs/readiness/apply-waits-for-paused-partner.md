# `node apply` failed while a partner's processes were paused

**Found by** an independent model-run test.

**How it showed.** Every `apply` at a voter timed out, waiting for the partner's orderers.

**Cause.** It ignores a partner's outage only if the orderer saw that before the reload, since the update may have broken the links. A paused
process keeps its connections.

**Fix.** A node reports the peers that accept a TCP connection and never answer the handshake. `apply` also ignores the outage if the reload
has lost only such peers.

**Cost.** `apply` takes the handshake's timeout of 10 s. A crash during the reload is [another bug](apply-waits-for-crashed-partner.md).

**Test.** `TestReloadWaitsForNoPausedPartner`. The original script passes.
