# A partner's outage blocked the erasure in a private collection

- **Found by:** a model-run test of erasure, which searched the nodes' files.
- **Symptom:** The orderers kept a purged record's ciphertext for 40 retentions.
- **Cause:** The collections share segments, and a sweep moved no body of an undelivered block or an unordered batch out of one.
- **Fix:** A sweep moves those too. A block may take an unordered batch's old location meanwhile, so only the next sweep frees that.
- **Cost:** One more sweep after such a move.
- **Test:** `TestOrdererErasesBesideStalledCollectionAndAfterRestart`.
