# `cordon status` reported clock skew after an orderer's pause

**Found by.** An independent model-run test of the operators' tools.

**How it showed.** An orderer was paused for 40 s, and the collection had one write. It reported skew until the next block.

**Cause.** It measured a buffered proposal's timestamp against the time at which it read the proposal.

**Fix.** After an old proposal, the voter asks the leader for its clock. It reports skew only if the time of the answer precedes that
of the request by over 30 s, which no delay can cause.

**Failed attempt.** Old proposals counted once they had kept arriving for 5 s. Two pauses without a timely proposal between them passed that.

**Cost.** Two small messages for each old proposal. v0.1.0 does not know them, so an old proposal of format 1 is never reported.
`cordon status` still compares each orderer's clock with its own.

**Tests.** `TestRepeatedPausesAreNotReportedAsClockSkew` and `TestOnlyRepeatedlyLateProposalsAreReportedAsClockSkew`.
