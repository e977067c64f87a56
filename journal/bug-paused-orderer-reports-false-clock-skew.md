# `cordon status` reported clock skew after an orderer's pause

**Found by.** An independent model-run test of the operators' tools.

**How it showed.** An orderer was paused for 40 s, and the collection had one write. It reported skew until the next block.

**Cause.** It measured a buffered proposal's timestamp against the time at which it read the proposal.

**Fix.** Old proposals count as skew only once they have kept arriving for 5 s, without a timely one between them.

**Cost.** An orderer whose clock is ahead reports that only at a second proposal.

**Still open.** Two pauses without a timely proposal between them can look like skew (`TestKnownBugRepeatedPausesAreReportedAsClockSkew`).
The proposals alone do not distinguish the two. A fix needs timestamps in a round trip, which was not tried.

**Test.** `TestOnlyRepeatedlyLateProposalsAreReportedAsClockSkew`.
