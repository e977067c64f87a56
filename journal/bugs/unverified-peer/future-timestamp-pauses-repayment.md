# A future timestamp paused the repayment of steps

- **Found by** a model-written review of the code.
- **Symptom:** After one block that was stamped 29 s ahead, a client in debt got no large call for that long, under honest leaders too.
- **Cause:** Only the log time repaid debt, and it stands still until the clocks reach the timestamp.
- **Fix:** A header of format 2 states how far its timestamp is ahead of the leader's clock. A debt is also kept in that time, which may
  step back, and a client that has repaid it there may owe 30 s more of log time. The advance is per client, since a faulty leader could
  use up a common one. Voters check nothing new, so ordering is as before.
- **Cost:** A header field, and 8 more bytes in a debt record while the two times differ. A faulty leader can give a client the
  advance of 120,000,000 steps at once. The long-term rate is unchanged.
- **Still open:** While the faulty orderer itself leads, it can hold both times back within the voters' tolerance, from 30 s ahead to
  30 s behind (`TestKnownBugFaultyLeaderPausesRepayment`). Voters cannot tell that from a delayed proposal.
- **Tests:** `TestFutureTimestampDoesNotPauseRepayment` and `TestLeaderTimeAdvancesAfterFutureTimestamp` fail without the fix.
  `TestForgedLeaderTimeGrantsBoundedSteps` checks the bound.
