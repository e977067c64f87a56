# A rebuilt executor stored 2.4 retentions of history

- **Found by:** a model-run test of disk sizes under a retention.
- **Symptom:** An emptied executor freed nothing for a whole retention, while its peers stayed at 1.43 retentions. Its erasures were as late.
- **Cause:** A transfer can verify block records only in descending order, and stored them so. A base frees only a prefix of the value log, which then began with the newest block.
- **Fix:** A transfer across steps of the horizon first verifies the chain and notes where each step ends. It then fetches the steps in ascending order, each into segments of its own.
- **Rejected:** Deleting segments in the middle of the log, which v0.3.0 reports as corruption.
- **Cost:** Such a transfer fetches the block records twice. One before the first base is scheduled still stores them in descending order.
- **Test:** `TestRebuiltExecutorErasesLikeItsPeers`.
