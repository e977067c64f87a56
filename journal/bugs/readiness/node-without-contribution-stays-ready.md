# Four kinds of broken nodes stayed ready

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** In each case every node answered `/readyz` with 200, and the cluster stopped once the operator stopped one more node, as the manual allows.

**Cause.** Readiness covered the catch-up after a start, the links within a tier, and an executor's lag behind a checkpoint. A quorum of the others hides a node that contributes nothing, and an orderer even learns their blocks.

| Fault | Fix |
|---|---|
| An executor's disk hangs under a light load, so no checkpoint shows its lag | It must store, within 20 s, each release that its filters have certified. This measures the result, whatever the cause |
| An orderer's disk hangs | Each flush of its log must finish within 20 s. `node.LagMonitor` serves this rule, the first, and the one for checkpoints |
| An orderer's clock makes it refuse every proposal | After such a proposal it asks its cluster for their clocks, and is not ready while over f differ. It asks again every 2 s, so a correction shows in an idle cluster |
| A follower is cut off from the seat | It needs links to f+1 of the seat's orderers |
| Two executors lack their mutual link | An executor that lacks a peer says so to the others every 5 s. It is not ready if they have heard the same from that peer, and it has no spare link |

**Rejected.**

- One rule for orderers, that their own votes are in the certificates. A distant voter is in none, and can still do its part. An idle cluster has no certificates, so links need their own rule too.
- Requiring every executor's link. One stopped executor would leave the others unready, and its replacement waits for them.
- Taking a peer's open connection as proof that the third executor runs. A paused process keeps its connections.
- `getClockSkew` alone. One faulty leader can set it, and after a correction it stays set until the next block.

**Cost.** While a seat is down, the company's other orderers are not ready. An executor with a missing peer sends one small message to each other peer every 5 s.

**Limits.** These checks need a transaction, so [periodic ones](idle-node-hides-disk-and-clock-faults.md) now cover the disk and the clock. An executor of v0.3.0 takes no part in the check of links.
A reload or a restart discards this evidence. A model-run test showed that `apply` then called such a node working, so it now names the cause from before the reload. After a reload, `/readyz` still answers 200 until an executor has found its lag or its missing link again.

An orderer whose flushes take less than 20 s is ready. A cluster that needs it [commits at its pace](slow-voter-joins-complaints-about-its-own-delay.md).

**Tests.** `TestNodeThatCouldReplaceNoPeerIsNotReady` has each fault and its end. `TestReadyClusterSurvivesAnyStopAfterAnyCutLink` cuts each kind of link, and stops each node that readiness permits.
`TestExecutorsStayReadyBesideStoppedPeer` shows the boundary.
