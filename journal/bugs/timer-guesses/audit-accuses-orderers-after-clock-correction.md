# The audit accused every orderer after a corrected clock error

**Found by** a model-run test with advanced clocks.

**How it showed.** A week after an error of 20 minutes, an audit under `--log 7d` verified 0 blocks and named all four orderers.

**Cause.** Orderers delete by log time, which the error had advanced for good. The audit used its own clock.

**Fix.** [f+1 orderers with the gap](audit-rejects-pruned-log-with-long-vector.md) explain it. Comparing log times instead would have needed the log's end before its start.

**Cost.** That of the same fix.

**Test.** `TestGapThatTheClockDoesNotExplainNamesOnlyOrderersWithoutWitnesses`.

**The reproducer needs a port.** At a70243dc the orderers delete no block in it, so it ends without a verdict. By reading, that is because 01747af3 moves the horizon
only to a checkpoint that is older than the retention. Only the Go tests cover this fix there.
