# A node without its links stayed ready

**Found by** a model-run test of the operator's tools.

**How it showed.** An executor that had lost the last filter row answered `/readyz` with 200 for 45 s. The manual therefore allowed stopping a second executor, which stopped the cluster.

**Cause.** Readiness meant that a node had caught up once. `apply` had its own notion of a working node, and neither looked at all the links that a transaction needs.

**Fix.** `listRequiredLinks` states those links once, for each role. The node is ready only while it has them, and `/readyz`, the status, the metrics and `apply` all use that result.
A node dials them at its start, so that an idle one finds a broken link too.

**Failed attempt.** Dialing in `transport.Listen` gave every test of the transport events about absent peers. The host dials instead.

**Cost.** During an outage of a shard, the executors of the company's other shards are not ready. Each executor keeps a connection to all others of its company.

**Tests.** `TestNodeWithoutRequiredLinksIsNotReady`, on real processes, removes each group of links of each role in turn.
