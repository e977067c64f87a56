# A rebuilt executor stored 2.4 retentions of history

- **Found by:** a model-run test of disk sizes under a retention.
- **Symptom:** An emptied executor freed nothing for a whole retention, while its peers stayed at 1.43 retentions. Its erasures were as late.
- **Cause:** A transfer can verify block records only in descending order, and stored them so. A base frees only a prefix of the value log, which then began with the newest block.
- **Fix:** A transfer across steps of the horizon first verifies the chain and notes where each step ends. It then fetches the steps in ascending order, each into segments of its own.
- **Rejected:** Deleting segments in the middle of the log, which v0.3.0 reports as corruption.
- **Second fix:** The first one recognized such a transfer by a scheduled base, so a rebuild in the first retention period still erased up to one retention late.
  The transfer now asks the stored horizon whether a step can have started, with the function that execution uses. It then skips any snapshot from before the retention, whose history would be stored last.
- **Cost:** Such a transfer fetches the block records since the last snapshot twice. In the first retention period, an emptied executor signs only once it has all blocks, as it does later.
- **Tests:** `TestRebuiltExecutorErasesLikeItsPeers` and `TestExecutorThatIsRebuiltBeforeTheFirstBaseErasesLikeItsPeers`.
