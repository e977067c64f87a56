# A slow executor spends its time on blocks that it already has

**Found** in the simulator, while writing a test of two slow executors.

**Symptom.** Two executors of one shard needed 3 ms per event. After 2 s of load, the last of 129 receipts took 98 s. Each executor executed about one block per second, and received 200 to 400 deliveries.

**Cause.** An executor acknowledges a block only once it is prepared. A filter whose window stays unacknowledged for its timeout sends a probe, and the answer made it repeat the whole window of up to 512 blocks or 8 MiB.
The copies slowed the executor further, so every later timeout expired too. A collection that waited for another shard caused the same traffic.

**Fix.** While the executor holds a filter's copy of the next block, it answers that filter's probe with a plain acknowledgement. It lets the filter resume once it lacks that copy. No message changes, so filters of v0.3.0 obey it too.
The last receipt now takes 12 s.

**Cost.** After a timeout, the executor's buffer drains before the filter refills it, which takes one round trip.

**Test.** `TestSlowExecutorsDoNotGetBufferedBlocksAgain`. Without the fix, one filter sends 824 deliveries for 177 blocks.
