# An executor with a base exited at every start after a repair

- **Found by:** a model-run test of disk faults in a quiet collection.
- **Symptom:** `the read needs history that has not been fetched yet`, until the disk was emptied.
- **Cause:** The repair moved the progress to a block after the base, whose last checkpoint preceded the base and was deleted.
- **Fix:** Progress before the checkpoint that scheduled the base counts as covered by the base. No block can execute there anyway.
- **Cost:** The transfer verifies the stored blocks after the base again.
- **Test:** `TestClusterRecoversFromDamageWithEveryOrigin`, with a base in a quiet period.
