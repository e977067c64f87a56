# A killed restore left a plaintext store for good

- **Found by:** a model-run test of erasure, which searched the nodes' files.
- **Symptom:** `data.partial` had a purged value while the executor reported its erasure.
- **Cause:** Only another restore or a quarantine deleted the staging directory.
- **Fix:** Every start deletes it, and the one inside a mount point.
- **Cost:** None.
- **Test:** `TestStartDeletesTheStoreOfAKilledRestore`.
