# Three gaps in the rate limit of steps (open)

A model-written review of the code found them. They cause delays only. The designs were rejected from reading the code; none was implemented.

| Bug and test | Design | Why it was rejected |
|---|---|---|
| The rates of several keys add up (`TestStepsOfSeveralKeysAreBounded`) | A debt per client name | A company issues names as freely as keys |
| | A debt per company | Faulty clients then spend the steps of their company's others. The debt also joins the slices of all of its cross-shard calls, so more shards wait for a stopped one |
| Free steps add no debt (`TestKnownBugFreeStepsExceedTheRateLimit`) | A second debt for them | It would work in shard sections, but the client then uses cross-shard calls. There, a debt makes every shard that needs one of a client's calls execute all earlier ones |
| A timestamp up to 30 s ahead pauses repayment (`TestKnownBugFutureTimestampPausesRepayment`) | Credit for a jump of the log time | Executors cannot tell the jump from idle time, so every idle client would get a burst of 120,000,000 steps |
| | Later leaders advance the timestamp at half speed | Their blocks stay near the limit of 30 s, where a voter with a slower clock rejects them. It would trade a delay of large calls for a risk to ordering |
