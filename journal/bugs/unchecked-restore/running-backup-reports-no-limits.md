# A running executor's backup reported neither its purges nor its dependents' limits

- **Found by:** the model that added both to the reports of stopped executors, and reproduced on real processes.
- **Symptom:** The report had no purge, and no lowest checkpoint for a dependent. The plan accepted such a backup, and the executor refused it only at its start, when other nodes had discarded blocks.
- **Cause:** Both need the value log, which a second store must not read while the executor writes it.
- **Fix:** The backup reads through the executor's own store, and one function reports for running and stopped nodes. It takes the heights before the copy and the limits after it, so both hold for the copy.
- **Cost:** A backup reads the blocks of the last 10,000 purged keys, and its `report.json` names those keys.
- **Test:** `TestOperationsPurge`.
