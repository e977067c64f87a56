# Under a lag of 38 s, a dependency read took 69 to 129 s

**Found by** a model-run test of retries, with a proxy that delayed a cluster's blocks of a dependency.

**How it showed.** Most reads took 39 s. Two of seven took 69 s and 99 s.

**Cause.** A trace of the orderer showed it. The lagging cluster paused for about 500 ms, so the origin took the read for stalled, rejected it and forgot its client. The batch stayed, and was ordered after 39 s.
The SDK repeats a submission only for 30 s, and then signs a new one. After a later pause, nobody awaited the replies, and the caller waited for the next submission's whole lag.

**Fix.** A batch remembers the last rejected client of each submission. If it is delivered, those clients await its replies again. Until then they use no quota, as before.

**Rejected.** Repeating a read for longer in the SDK helps no transaction that also writes, since that expires after a minute.

**Cost.** One entry for each submission of a stalled batch. At its delivery, a client may exceed its quota by those submissions.

**Tests.** `TestReadThatIsOrderedAfterItsStallIsAnswered`, and `TestLoneReadIsAnsweredUnderGrowingLag`, a former expected failure with the same cause.
