# A read of 129 collections stopped every orderer of a company

**Found by** a model-run test of limits, on v0.3.0.

**Symptom.** Each orderer that the client tried exited with `batch has minimum positions for over 128 collections`.

**Cause.** Admission did not count the minimums that a batch bounds, and a batch that could not be formed stopped the node.

**Fix.** The SDK and admission refuse such a read with the batch's limit. Submissions that form no batch are logged and rejected. A message that the transport refuses is also only logged.

**Cost.** None. The limit is a validity rule of released formats, and is now documented.

**Test.** `TestReadOfTooManyDependenciesIsRejected`, `TestReadOfTooManyDependenciesIsNotSent` and `TestSubmissionsThatFormNoBatchStopNoOrderer`.
