# A paused orderer applied a retry again

- **Found by** a model-run test of clock errors.
- **Symptom:** A gateway whose clock was two days ahead retried an applied `add`, and got the first receipt. An orderer that was paused for 26 hours then ordered its copy, which applied again.
- **Cause:** Nothing bounded a submission's expiry from above, and a retry does not extend the outcome that answers it.
- **Fix:** Orderers reject an expiry over 30 minutes ahead. They also report their time with each key check, and the SDK signs no expiry over 5 minutes after the (f+1)th earliest report. Both hold in every format.
- **Failed attempt:** A rule of format 4 under which executors did not execute a distant expiry. It protected nothing further, since a faulty orderer can wait until the expiry is near, and an expired submission could become valid again.
- **Cost:** A client of v0.3.0 whose clock is 30 minutes ahead gets `expired`.
- **What remains:** A faulty orderer can keep the rejected submission of a client of v0.3.0. It can do so with any client if the clocks of that client and of its company's orderers are all hours ahead, and no block takes their time.
- **Tests:** `TestRetryFromFastClockExpiresBeforeFirstOutcome`, `TestFaultyOrdererDoesNotMoveExpiry` and `TestSubmissionWithDistantExpiryIsRejected`. The simulator's raw client had used lifetimes of an hour or more, and now uses the longest that is admitted.
