# Corrected clock jumps shortened the retry period

- **Found by** a model-run test of clock errors.
- **Symptom:** Once an hour, a company's clocks were 15 minutes ahead for one transaction. A retry after 22 hours applied again.
- **Cause:** Each jump added up to 10 minutes of log time, and its correction took nothing back.
- **Fix:** From format 4, a step back becomes a debt in the header, and the log time runs at half speed or less until that is repaid.
- **Failed attempt:** By argument only: an unbounded debt would slow the log time for years after one wrong date, and a stopped log time would stop the timed checkpoints.
- **Cost:** One step back lengthens the retention periods by up to an hour. Meanwhile a timed checkpoint of an idle collection takes a second empty block.
- **What remains:** Format 3 derives the log time from timestamps that voters must accept, so no node or client can correct it there.
- **Tests:** `TestCorrectedClockErrorsDoNotAccumulate`, and `TestFormat3ToleratesFiveClockJumpsPerRetryPeriod` for the limit of format 3.
