# An orderer detected a write-back, and then exited at each start

**Open.** `TestKnownBugInconsistentCopyStopsOrdererAtEachStart` plants an inconsistent record in a copy.

**Found by** a model-run test of copied files, on the real programs, in three of four runs.

**Symptom.** A copy of a running orderer is written back after a kill, without deleting newer files. The orderer logs that it recovers, and then exits with `the stored records are inconsistent`. It signs nothing.

**Cause,** inferred: the store replays a later write-ahead log after the shortened earlier one, and so lacks the writes between them. Only evidence of disk damage starts a repair.

**No fix was tried.** A store that is both a copy and inconsistent could be replaced like a damaged one. Emptying the data directory has that effect.
