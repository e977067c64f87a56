# A served query kept its sender's frame in memory

**Found by** seed 6 of `FuzzExecutor`, after an unrelated change had shifted its trace.

**How it showed.** An executor still referred to the frame of a forged request for block records at the end of the run.

**Cause.** The fetch server kept the query's header, whose data field is a slice of the frame. A faulty peer can pad that frame.

**Fix.** The server copies the two numbers that it needs.

**Cost.** One small allocation for each query.

**Test.** `FuzzExecutor`.
