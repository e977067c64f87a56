# An executor reported an erasure while a segment had the value

- **Found by:** a model-run test of erasure, which searched the nodes' files.
- **Symptom:** An executor that had caught up by state transfer reported the erasure after a merge and a restart.
- **Cause:** A transfer writes old blocks after newer ones. Only a field of each run recorded that a kept segment had replaced blocks, and a merge reset it.
- **Fix:** A merge keeps that field. Before it reports, the store also deletes unused tables of the index and of snapshots, and counts a salvaged base.
  A report that v0.3.0 stored too early is true again with the next one.
- **Cost:** None.
- **Test:** `TestMergeAndRestartReportNoErasureOfKeptSegment`. `TestReportedErasureHoldsUnderFaults` searches the files at every report, under crashes, transfers and repairs.
