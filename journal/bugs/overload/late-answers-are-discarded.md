# The SDK discards every answer at a latency above 30 s

**Found** by a model that read the SDK while it examined [long lags](../coupled-progress/lagging-shard-starves-reads.md), and confirmed against a simulated cluster.

**Symptom.** A cluster answers each dependency read after 45 s. The caller gets no receipt, however long it waits. An overload with that latency has the same effect, and the retries prolong it.

**Cause.** After 30 s the SDK signs a request again, with a new expiry. It forgot the earlier submission, and replaced the new one before that was answered too.
The simulator's client signs only once, so no scenario showed this.

**Fix.** A replaced submission accepts an answer for 10 minutes, or until its transactions have ended. The SDK stops sending a request whose transactions have all ended.

**First attempt.** It ignored a late answer of `not executed`. A model-run test found that a read of 20 KB at a lag of 38 s then never ended, because each successor reserved as little for its result.
A late answer now withdraws the successor, and is handled like a prompt one.

**Cost.** The SDK keeps the keys of up to 20 replaced submissions per request, without their bytes.

**Tests.** `TestAnswerToReplacedSubmissionCompletesTransaction` and `TestAnswerToReplacedSubmissionEnlargesReservation`.
