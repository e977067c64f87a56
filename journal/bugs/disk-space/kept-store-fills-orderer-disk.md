# An orderer's kept store left no space for its log

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After the loss of Pebble's manifest, an orderer whose store filled over half of its disk exited with `no space left on device`.
- **Cause:** It keeps the damaged store, whose segments may hold the last copy of a batch, and wrote every body a second time.
- **Fix:** If the free space is below 1.25 times the store's size, the new store adopts those segments as hard links. A fetched and verified body
  that equals an adopted one byte for byte gets that location. Nothing is deleted, and no adopted body is trusted.
- **Rejected:** Deleting a kept segment once its bodies are fetched. One body that was never ordered would keep it for ever.
- **Cost:** On such a disk the orderer reads its segments twice before it starts, and once more at each start until it is ready. Until then it
  holds 16 bytes per body, for up to 16 Mi bodies, and adopts no more. Unordered and damaged bodies stay allocated.
- **Fixed later:** The key-value store is written again beside the kept one, in [reserved space](../../repair-space.md). It was 72 of 175 MiB
  after about 8 minutes of `workloads/smoke.json`, and it has the whole blocks of v0.1.0. It may hold last copies too, so it is not deleted.
- **Tests:** `TestOrdererOnFullDiskSharesSegmentsWithKeptStore`, `TestOrdererWritesNoAdoptedBodyAgain` and `TestOnlyIntactAdoptedBodiesAreReused`
  fail without the fix. The first replaces an expected failure that required an orderer without peers to delete its kept segments.
  On real processes, an orderer with 130 MiB on a tmpfs of 236 MiB exited before the fix. It now becomes ready with a peak of 148 MiB, also if
  its data directory is a mount point, and the kept segment is unchanged.
