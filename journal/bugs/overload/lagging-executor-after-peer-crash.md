# A slow executor reports ready, and receipts wait for it after a peer's crash

**Open, apart from readiness.** Found by [a run on separate machines](../../separate-machines-latency.md#open-problems), and reproduced by a model-run test of v0.3.0.

**Symptom.** One of three executors was slow under load. When a second one stopped, receipts waited until the first had caught up. In the simulator it reported ready while 1,780 blocks behind.

**Cause.** Releases need g+1 executors, so orderers follow the second fastest. Readiness covered only the catch-up after a start, and an executor that made any progress never started a state transfer.

**Fix.** An executor that has not reached a stable checkpoint within 10 s is not ready, and fetches the covered blocks' results. The bound is relative to its peers, so a load that slows all of them changes nothing.

**Still open.** Receipts wait for that catch-up if a peer stops meanwhile, since two executors are then out. Pacing by one executor was rejected: its progress would cross the firewall as a covert channel, and a faulty one could throttle the company.

**Cost.** None without a lag.

**Tests.** `TestLaggingExecutorIsNotReady`. `TestKnownBugLaggingExecutorDelaysReceiptsAfterPeerCrash` shows the wait.

**At a70243dc,** receipts did not resume within 240 s in both of two runs on real processes, one of them on an idle machine. The slow executor reported not ready, and its log shows
two abandoned snapshots in the first run. No run has shown whether its transfer ends, or how long v0.3.0 takes under the same conditions.
