# An idle node with a hung disk or a wrong clock stayed ready

**Found by** a model's reading of [an earlier fix](node-without-contribution-stays-ready.md), which had left it as a limit.

**How it showed.** Without a transaction, such a node answered `/readyz` with 200, also after a restart with a wrong clock. The manual then allows the stop of a peer, which stops the cluster.

**Cause.** Every check needed work: a flush, a release or a refused proposal. Two suspicions had the same cause, and the simulator confirmed both:

- An executor compares its store with its filters' lowest acknowledgement, so one filter that stopped acknowledging hid a hung disk.
- An orderer ignored a refused proposal while the timer of its last comparison ran, so it missed a step within 2 s of a correction.

**Fix.** A node tests its disk and its clock periodically, whatever its load (`daemon.AddIdleChecks`).

- An orderer or an executor writes and syncs one byte of an unlinked file in its data directory every 5 s. It is not ready while that has taken 20 s, the limit of its other writes, or has failed.
- An orderer asks its cluster for their clocks every 2 s. It also asks first on each new connection, so the answers precede those of its catch-up. This replaces the comparison after a refused proposal.

No message goes to or through a filter, so the timing channel is unchanged. A delay cannot look like a wrong clock, since an answer counts only if it lies 30 s outside its round trip.

| Rejected | Why |
|---|---|
| `kv.Store.Sync` as the probe | Each call appends to the write-ahead log, which an idle store never rotates |
| The lock file as the probe | It is beside the data directory, and may be on another disk |
| Comparing the wall clock with the monotonic one | It misses a drift, and a wrong clock at a start |
| A periodic transaction | It adds blocks to every idle collection, and releases to the firewall |
| The tests in every simulation | Some simulate days, and would gain about 400,000 events per orderer and day. Scenarios add them with `addIdleChecks` |

**Measured** once on real processes, in an idle cluster. A hung disk showed after 21 s at an orderer and 25 s at an executor, and a clock's step or correction after 2 s.
An orderer that started with a wrong clock was never ready, also as a voter beside orderers of v0.3.0.

**Cost.** One sync per 5 s at each orderer and executor, and 3f requests and answers per 2 s at each orderer. An orderer without a seat is now also unready with a wrong clock, with which it rejects submissions.

**Limits.** Orderers of v0.3.0 answer only while they vote, so one without a seat beside them notices no wrong clock. A full disk does not fail the probe, since it has its own alert.

**Tests.** `TestIdleNodeWithFaultyDiskIsNotReady`, `TestFilterThatAcknowledgesNothingHidesNoHungDisk`, `TestIdleOrdererWithSteppedClockIsNotReady`, `TestOrdererThatStartsWithWrongClockIsNeverReady`
and `TestStatusOfIdleNodeNamesFailedDiskProbe`. `TestPausesAndWrongClockOfPeerLeaveIdleOrdererReady` checks for false alarms.

## A very slow executor

In the simulator, an executor that needed 20 ms or more per event stayed ready at block 0, since its timers wait behind its messages there. A real one does not.
Stopped for 500 ms after each 0.3 ms, it was not ready after 34 s, at block 34 of 531, and stayed so until the run ended at 85 s.
Stopped for 300 ms after each 1 ms, it stayed about 20 s behind through state transfers, and was ready in 11 of 13 samples. That lag is the limit of readiness.
