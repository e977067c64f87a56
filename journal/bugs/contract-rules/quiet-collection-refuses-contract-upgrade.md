# A quiet collection refused its contract's 101st version

**Found by** a model-run test with advanced clocks.

**Symptom.** With one upgrade a day, the upgrade of day 101 was refused because the contract "already had 100 versions in the last 48 hours".

**Cause.** Replaced versions expire by log time, which advances by at most 10 minutes per block.

**Fix.** In format 4, a contract at the limit also drops its oldest version if that was replaced over 48 hours earlier by timestamp. Below the limit the log time
still decides, because outcomes expire by it. In format 3 the refusal is a signed result, and the manual says how to advance the log time.

**Cost.** None.

**Test.** `TestLimitOfVersionsCountsHoursSinceFormat4`.
