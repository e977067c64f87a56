# A forward step of the clocks ended a feed or a mirror

**Found by** a model-run check of histories under clock steps of 580 s.

**How it showed.** A feed ended and a mirror exited with `expired`. Any other request that was in progress ended as `unknown`.

**Cause.** The step made the signed submission expire. The SDK took that rejection from f+1 orderers as permanent, although a new signature has a new expiry. It already retried the same answer from executors.

**Fix.** Both answers cause a new submission, under the same limit of 12 retries.

**Cost.** A client whose clock stays over a minute behind gets its error after about 7 s, instead of at once.

**Test.** `TestSubmissionThatOrderersRejectAsExpiredIsSignedAgain`.
