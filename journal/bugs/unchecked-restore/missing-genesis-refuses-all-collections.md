# One collection without its genesis refused the backup of all

- **Found by:** a model that read the code, and reproduced on a real process.
- **Symptom:** While an executor lacked one collection's imported records, `node backup` and `node report` failed for every collection. If the whole cluster lacked them, it had no backup.
- **Cause:** A report needed every collection.
- **Fix:** The report omits that collection, so no plan relies on this store for it. `node backup` writes the others and still fails, so that the alert for an old backup fires. It never replaces a backup that has the collection.
- **Cost:** None.
- **Test:** `TestCollectionWithoutGenesisRefusesNoOtherCollection`.
