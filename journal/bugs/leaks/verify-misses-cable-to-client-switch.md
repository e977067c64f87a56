# `net verify` missed a cable between two switches

**Found by** a model-run test of the network separation.

**How it showed.** With one shard, a cable from the consortium switch to the first link let a client reach a filter. Every check was `ok`.

**Cause.** `link-layer` cannot probe a neighbor, which answers for all of its addresses on any interface. Those two segments held only neighbors.

**Fix.** Each machine also probes for its own addresses. It receives such a probe only if its two switches are joined.

**Failed attempt.** The first version took any answer, so a partner with the same private inner subnet kept every orderer from starting. A model-run test of the change found that.
Only the machine's own hardware addresses count now (`TestPartnerWithTheSameInnerAddressIsNoFinding`).

**Cost.** Four more probes.

**Test.** `TestCableBetweenSegmentsOfNeighborsIsDetected`.
