# A faulty orderer ended terms, and a member epochs, without a bound

- **Found by:** a model-written review of the journal.
- **Symptom:** An orderer with an intact disk forced a leader change every 30 s with recovery batches. A member could replace its seat in every block.
- **Cause:** A recovery ended only in a new term, so voters had to grant every request sooner or later. Epochs had no limit.
- **Fix:** A recovery now also ends 5 s after its batch has committed, and the orderer then signs only complaints in that term. Voters can therefore
  refuse: each lets one orderer end 4 terms per epoch and run. A member can end 32 epochs of a collection in 10 minutes.
- **Cost:** After its fifth recovery, an orderer does not vote until the next term. A peer's failure then costs a leader timeout, and a slow peer is not masked.
  A company's 33rd replacement of an orderer within 10 minutes waits.
- **Tests:** `TestFalseRecoveryBatchesStopEndingTerms`, `TestRecoveryEndsWithoutNewTerm` and `TestMemberEndsLimitedNumberOfEpochsPerWindow`.
