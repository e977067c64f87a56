# The audit accused an orderer that pruned between two pages

**Found by** a model-run test of the operator's tools, which paused an audit under a log retention.

**How it showed.** The audit reported that a block of an honest orderer "does not follow its parent".

**Cause.** The previous page had ended with blocks that were only notarized. The audit accepted a gap only while no header awaited its finalization.

**Fix.** At a gap, the audit drops those headers, and judges the gap from the last committed one, as it does for any other.

**Cost.** None.

**Test.** `TestPruningAfterAnUnfinalizedPageAccusesNoOrderer`.
