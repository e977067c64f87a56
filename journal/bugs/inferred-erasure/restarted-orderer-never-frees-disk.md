# An orderer that restarted regularly freed no segment

- **Found by:** a model-run test of retentions with restarts.
- **Symptom:** It held 105 MB, and its peers 44 MB.
- **Cause:** A sweep started only after enough blocks had been pruned in the same run.
- **Fix:** After each start with a pruned log, the orderer runs the three sweeps that an erasure takes.
- **Cost:** Each start or update reads the blocks' records three times, in the background.
- **Test:** `TestOrdererErasesBesideStalledCollectionAndAfterRestart`.
