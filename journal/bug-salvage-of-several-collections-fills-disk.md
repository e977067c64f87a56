# An executor's repair needs one free segment per collection (open)

- **Found by:** an independent model-run test of recovery on small disks.
- **Symptom:** After a quarantine, an executor with six collections exited with `no space left on device` at every start, on a disk that was 70% full.
  So did one with a single segment of 115 MiB on 176 MiB.
- **Cause:** A salvaged segment is deleted only once all of its blocks are stored again, and all collections fetch at once.
- **Failed attempt:** Fetching one collection at a time on such a disk. The original script still failed in 3 of 3 runs, so it was discarded.
  By the code, a collection's last segment also has blocks after the stable checkpoint, and outlasts the transfer.
- **Test:** `TestKnownBugRefetchNeedsOneFreeSegmentPerCollection` is an expected failure.
