# A slow executor reports ready, and receipts wait for it after a peer's crash

**Found** by [a run on separate machines](../../separate-machines-latency.md#open-problems), and reproduced by a model-run test of v0.3.0.

**Symptom.** One of three executors was slow under load. When a second one stopped, receipts waited until the first had caught up. In the simulator it reported ready while 1,780 blocks behind.

**Cause.** Releases need g+1 executors, so orderers follow the second fastest. Readiness covered only the catch-up after a start, and an executor that made any progress never started a state transfer.

**Fix.** An executor that has not reached a stable checkpoint within 10 s is not ready, and fetches the covered blocks' results. The bound is relative to its peers, so a load that slows all of them changes nothing.

**Further causes.** At a70243dc, receipts did not resume within 240 s in two runs on real processes. That was no deadlock. With 0.05 of a core throughout, they resumed after 142 s in another run,
and with v0.3.0 after 85 s, for two thirds of the writes. The 11 s that were recorded for v0.3.0 are the simulator's. Three mechanisms wasted the slow executor's time:

| Cause | Fix | Test |
|---|---|---|
| The early transfer was bound to its checkpoint. It stored records for 50 s after a later snapshot had made them mere history | A transfer that is slower than the log starts again once a later snapshot is cheaper | `TestLaterSnapshotReplacesSlowTransferOfRecords` |
| A snapshot that a newer one had replaced counted as a failure. After three, the executor copied the whole history before it signed | The count restarts if the peers had supplied the replaced snapshot | `TestReplacedSnapshotsDoNotCountAsFailures` |
| The filters [repeated every unprepared block](repeated-deliveries-starve-slow-executor.md) | See there. The simulated wait fell from 11 s to 2.4 s | `TestSlowExecutorsDoNotGetBufferedBlocksAgain` |

**What no fix can remove.** After the crash, every receipt needs the slow executor's signature, and so its state. The records after a certified snapshot cost up to 5 times its size, which the schedule of released formats fixes.
For a million keys that is about 12 s of CPU time, or 240 s at 0.05 of a core. Fetching the snapshot alone took 16 s. Only pacing by one executor would keep it current. That was rejected: its progress would
cross the firewall as a covert channel, and a faulty one could throttle the company. The fault test's limit of 15 s was therefore replaced: the executor must be not ready before the crash, and receipts must resume.

**Cost.** None without a lag. A transfer that is slower than the log fetches one more block record every 2 s.

**Tests.** `TestLaggingExecutorIsNotReady`, whose executor now needs 6 ms per event to lag at all. An executor that can keep up with storing now [copies recent blocks](../../lagging-executors.md), which `TestLaggingExecutorAnswersSoonAfterPeerCrash` asserts.
