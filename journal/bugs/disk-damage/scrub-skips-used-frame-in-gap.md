# The scrub ignored damage to a body that was in use

- **Found by:** an independent model-run test of the [adoption after a damaged frame](damaged-frame-prevents-segment-reuse.md), which caused it.
- **Symptom:** An orderer adopted a segment with two damaged frames. Its scrub did not report later damage to the frame before the second one.
- **Cause:** `findCandidateBody` rejects an intact frame before an implausible length, so that frame is in a gap. `IndexBodies` still indexed it.
- **Fix:** `IndexBodies` omits every frame in a gap.
- **Cost:** Such a body is written again. Building the index takes one key-value lookup per adopted body, which was not measured.
- **Test:** `TestIntactFrameInGapIsNotReused`. The original script now stops at its precondition, because the body has a second copy.
  A variant that reads the bodies by a replay, without waiting for the scrub, fails before the fix and passes after it.
