# A second corruption during an orderer's recovery filled its disk

- **Found by:** an independent model-run test of the [reuse of kept segments](kept-store-fills-orderer-disk.md).
- **Symptom:** The orderer exited with `no space left on device` on a disk that had been 40% full.
- **Cause:** It compared the free space with the half-fetched store, and so adopted no segment.
- **Fix:** It compares with the largest of the current and the kept stores.
- **Cost:** An orderer adopts segments in more cases.
- **Test:** `TestLargestStoreIncludesKeptStores`. The original script passes.
