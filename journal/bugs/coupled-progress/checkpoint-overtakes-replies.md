# A checkpoint through a faulty filter made the honest filter drop replies

**Found by** CI: `TestConsortiumToleratesEveryVariant` timed out in the round in which a filter omits bodies. One transaction
of the maker's shared collection had no receipt after 90 s.

**Cause.** A checkpoint has no body, so a filter that omits bodies still passes it, and the orderers make it stable. A filter
dropped every release through a stable checkpoint, also those that it had not sent yet. Each filter adapts its own deadlines, so
after an overload the honest filter of a row can be the slower one for a long time. The test has a checkpoint after nearly every block
of the shared collection, so the replies to retries were dropped too. At the default interval, only the last replies before each
checkpoint were lost, and a retry recovered them.

**Evidence.** The CI timeout itself was never reproduced: 6 whole runs and about 150 repetitions of that round passed on a loaded
machine. With the deployment confined to two shared cores, the round took up to 44 s. A counter in the filter then showed that the
maker's honest filters of row 0 dropped unsent releases at 7 to 16% of all checkpoints. After the fix it showed none in about 300
checkpoints at each of 16 filters. That this caused the CI failure is therefore an inference, from the round, the cluster and these counts.

**Wrong guesses.** The reported heights first suggested a stall of consensus, and the executor's variant a stall of threshold
decryption. Reading both found nothing, and the reported position fits a collection that kept running for the supplier.

**Fix.** A filter that has accepted the checkpoint's block still sends the releases through it, at their usual deadlines. It skips
them if the next one is not certified within 1 s, or if it lags by a whole stream window.

| Rejected without a run | Reason |
|---|---|
| Orderers attest a checkpoint only once every filter has passed it, or after a timeout | One silent filter would delay every checkpoint, and so limit the window |
| A filter sends the covered releases at once | That bypasses the deadlines, and misses those that are not certified yet |

**Cost.** A filter that lacks a release for good now resumes up to 1 s later.

**Tests.** `TestCheckpointThroughFasterFaultyFilterLosesNoReply` fails without the fix: the orderers get no reply at all.
`TestFilterSkipsCoveredReleaseThatNeverArrives` covers the timeout.

**The slow round.** The same CI run took 43 s for a round in which an emptied executor copies its state. The test's checkpoint
interval of 32 KiB makes a snapshot's chunks 512 bytes, so a transfer takes thousands of round trips. On two shared cores it exceeded
the test's 90 s three times, while it still advanced. This was not changed.
