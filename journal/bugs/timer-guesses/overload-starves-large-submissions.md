# A lasting overload starved every large submission

**Found by** a model-run reading of format 2's admission, and then reproduced in a test.

**Symptom.** With execution 500 ms behind and steady small traffic, a client got no receipt for a submission of 512 KiB
in 9 s.

**Cause.** Such a submission exceeds every share, so it was admitted only after 250 ms without any admission.

**Fix.** An orderer admits one such submission at a time, from a client that has nothing unanswered.

**Cost.** The backlog grows by one submission per orderer and collection.

**Test.** `TestLargeSubmissionIsAdmittedDuringLastingOverload`.
