# With g=0, an executor did not recover from its own salvage

**Found by** a model-written review, and reproduced in the simulator.

**How it showed.** The executor waited for a backup although its salvage had every block record. The manual promises a recovery if each record
is intact on one executor. `cordon node replay` was a way out, which the status did not name.

**Cause.** Only peers read the salvage.

**Fix.** A cluster's only executor copies the records through the stable checkpoint from its salvage, and verifies them like a peer's. If one is
missing, it logs that it needs a replay.

**Cost.** None with g>0.

**Test.** `TestSingleExecutorRecoversDiscardedBlocks`, which also replays after an incomplete salvage.
