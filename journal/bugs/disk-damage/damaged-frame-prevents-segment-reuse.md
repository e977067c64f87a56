# One changed bit kept an orderer from reusing the rest of a kept segment

- **Found by:** an independent model-run test of the [reuse of kept segments](../disk-space/kept-store-fills-orderer-disk.md).
- **Symptom:** With a lost manifest and a damaged segment, an orderer exited with `no space left on device` on a disk that was 65% full.
- **Cause:** The adoption ended at the first invalid frame, while the hard link kept the whole file.
- **Fix:** It searches for the later frames, and records each gap. The index and the scrub skip only recorded gaps.
- **Cost:** The search holds the rest of one segment in memory, and ends after 16 GiB of failed checksums.
- **Test:** `TestAdoptionAndScrubContinueAfterDamage`. `TestOnlyIntactAdoptedBodiesAreReused` now expects the reuse too. The original script passes.
