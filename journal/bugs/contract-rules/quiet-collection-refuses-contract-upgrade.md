# A quiet collection refused its contract's 101st version

**Found by** a model-run test with advanced clocks.

**Symptom.** With one upgrade a day, the upgrade of day 101 was refused because the contract "already had 100 versions in the last 48 hours".

**Cause.** Replaced versions expire by log time, which advances by at most 10 minutes per block.

**Fix.** In format 4, the limit counts only the versions that were replaced within 48 hours by timestamp. The log time still decides which
stay listed, because outcomes expire by it. In format 3 the refusal is a signed result, and the manual says how to advance the log time.

**Failed attempt.** A contract at the limit dropped its oldest version by timestamp, [which a clock error falsifies](clock-error-drops-contract-version.md).

**Cost.** A quiet collection lists more versions: 289 with one upgrade a day. The limit of the list's size still applies.

**Test.** `TestLimitOfVersionsCountsHoursSinceFormat4`.
