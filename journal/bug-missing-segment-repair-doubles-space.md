# The repair of a missing segment takes twice its size (open)

- **Found by:** an independent model-run test of recovery on small disks.
- **Symptom:** An orderer that had lost a segment exited with `no space left on device` at every start, on a disk that was 65% full.
- **Cause:** The repair writes frames of zeros for the segment's length, and the fetched bodies go to a new segment.
- **Not fixed:** No fix was tried. Stored locations still point into that length, and `files.File` cannot write holes.
- **Test:** `TestKnownBugRepairFillsMissingSegmentWithZeros` is an expected failure.
