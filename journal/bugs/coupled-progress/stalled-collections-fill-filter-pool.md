# Stalled collections delay a healthy one in the filters

**Open.** A recorded cost of [the filters' memory bound](../../filter-memory.md), reproduced in the simulator.

**Symptom.** One shard's executors stop, so shared collections stall at a cross-shard transaction. A private write to the other shard takes under 0.25 s beside 3 stalled collections, and up to 4 s beside 31.

**Cause.** The stalled collections' blocks fill the pool that all collections share. The healthy one then waits for a slot in each row of filters.

**Test.** `TestKnownBugStalledCollectionsFillFilterPool`.
