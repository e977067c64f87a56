# An adopted segment with a bad sector failed every backup

- **Found by:** an independent model-run test of the [reuse of kept segments](../disk-space/kept-store-fills-orderer-disk.md).
- **Symptom:** The orderer was ready, but `cordon node backup` always failed with `zip: not a valid zip file`.
- **Cause:** The backup read the whole file, while the scrub reads only the ranges in use, and so started no repair.
- **Fix:** After a read error in a segment, the backup continues frame by frame, and writes zeros for a recorded gap. Any other invalid frame
  within the segment's length still fails it.
- **Failed attempt:** Not adopting such a segment. The orderer of the original script then exited with `no space left on device`.
- **Cost:** The start of that segment is read twice per backup.
- **Test:** `TestCopyOfSegmentSkipsOnlyUnusedRanges` covers the copy. Its use after a real read error was checked only with the original
  script, which needs FUSE. That passes, and the orderer also becomes ready from the backup.
