# Large cross-cluster transactions wait for 30 s or more

**Found** by [the release's runs](../../release-runs.md) of `workloads/pallets.json`.

**Small run.** That workload ran once with 2 shards, a tenth of the records, and 50, 250 and 700 tx/s, on four cores of a busy machine. The last phase completed 434 tx/s.
All 13,253 transactions got a receipt, none was dropped, and the history passed. The slowest took 45 s.

**Cause.** The wait precedes the sending: the last phase's p99 was 42 s for cross-cluster transactions, and 39 s for the delay before a transaction is sent. Under overload, an orderer admits
few submissions that exceed a client's share, so the large ones queue in the clients. The last of them drained at 30 to 60 per second.

**Verdict.** Admitted work completes and service returns, so this is a matter of speed. At most 0.2 of the four cores were idle, so the run does not explain the idle cores of the larger machine.

**Test.** None shows the wait. `TestLargeSubmissionIsAdmittedDuringLastingOverload` asserts that large submissions are not starved.
