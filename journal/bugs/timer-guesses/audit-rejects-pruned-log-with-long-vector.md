# The audit rejected an intact log under a retention

**Found by** a model-run test of the operator's tools.

**How it showed.** With a long dependency vector and a quiet period, the audit verified 0 blocks and named all four orderers.

**Cause.** An orderer serves from its first self-contained header, which can be much later than the last deleted block. The audit required that header to be as old as the retention.

**Fix.** The auditor's clock can now only confirm a gap. Otherwise the audit asks all orderers of the seat, and accepts a gap that f+1 of them have. It names an orderer only if at most f have any gap there.

**Limit.** The audit does not verify the retained blocks before that header.

**Cost.** If more than f orderers delete too early, the audit no longer says so. It still prints the first block.

**Test.** `TestGapThatTheClockDoesNotExplainNamesOnlyOrderersWithoutWitnesses`.

**The reproducer needs a port.** At a70243dc the orderers delete no block in it, so it ends without a verdict. By reading, that is because 01747af3 moves the horizon
only to a checkpoint that is older than the retention. Only the Go tests cover this fix there.
