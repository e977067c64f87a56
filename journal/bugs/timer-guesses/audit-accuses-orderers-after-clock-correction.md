# The audit accused every orderer after a corrected clock error

**Found by** a model-run test with advanced clocks.

**How it showed.** A week after an error of 20 minutes, an audit under `--log 7d` verified 0 blocks and named all four orderers.

**Cause.** Orderers delete by log time, which the error had advanced for good. The audit used its own clock.

**Fix.** [f+1 orderers with the gap](audit-rejects-pruned-log-with-long-vector.md) explain it. Comparing log times instead would have needed the log's end before its start.

**Cost.** That of the same fix.

**Test.** `TestGapThatTheClockDoesNotExplainNamesOnlyOrderersWithoutWitnesses`.
