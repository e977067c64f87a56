# The SDK discards every answer at a latency above 30 s

**Found** by a model that read the SDK while it examined [long lags](../coupled-progress/lagging-shard-starves-reads.md), and confirmed against a simulated cluster.

**Symptom.** A cluster answers each dependency read after 45 s. The caller gets no receipt, however long it waits. An overload with that latency has the same effect, and the retries prolong it.

**Cause.** After 30 s the SDK signs a request again, with a new expiry. It forgot the earlier submission, and replaced the new one before that was answered too.
The simulator's client signs only once, so no scenario showed this.

**Fix.** A replaced submission accepts an answer for 10 minutes, or until its transactions have ended. The SDK stops sending a request whose transactions have all ended.

**Cost.** The SDK keeps the keys of up to 20 replaced submissions per request, without their bytes.

**Test.** `TestAnswerToReplacedSubmissionCompletesTransaction`.
