# Stalled collections delay a healthy one in the filters

**Found** as a recorded cost of [the filters' memory bound](../../filter-memory.md), and reproduced in the simulator.

**Symptom.** One shard's executors stop, so shared collections stall at a cross-shard transaction. A private write to the other shard takes 12 ms beside 3 stalled collections, and up to 4 s beside 31.

**Cause.** The stalled collections' blocks fill the pool that all collections share. The healthy one then needs a slot in each row, and every holder kept its slot for 3 s, however often it had failed to reach a checkpoint.

**Fix.** Half of the slots go to the collections that have idled least in slots since their last checkpoint. Such a waiter preempts a holder of that half after 150 ms. The other half keeps its order and its 3 s, which guarantees progress.

**Failed attempt.** Idle time alone also penalized a healthy collection that paused before its checkpoint's block: a write after 4 s of silence took 2.8 s. A new block now clears that time.

**Cost.** When more collections are flooded than the pool holds, a holder whose checkpoint takes over 150 ms can lose its slot, and its blocks are sent again. That was not measured.

**Limit.** A filter may use only outer messages and timers, so a collection that has just stalled looks healthy until it has held a slot once. Those that ask later than a healthy one go before it, for 150 ms on one of two slots each.

**Test.** `TestStalledCollectionsDoNotDelayHealthyOneInFilters`, whose slowest write takes 26 ms. It was not run on real processes.
