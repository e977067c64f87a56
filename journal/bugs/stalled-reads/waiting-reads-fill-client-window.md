# Reads that wait for a lag fill their client's window

**Found** by a model-written review, and confirmed against a simulated cluster.

**Symptom.** A client has 20,000 reads pending, each of which waits 7 s for its dependency. Its writes to the same shard then take up to 21 s.

**Cause.** An origin rejects a stalled read, which then leaves the window, but keeps one that only waits for a lag. Those reads closed the window that all transactions of a shard share, and the queue behind it is served in order.

**Fix.** Dependency reads have their own window, and leave the head of the queue while it is closed. Its limit is one orderer's quota below the other's.

**Cost.** A client with both kinds of transaction can have two windows in flight. The reads of different dependencies still share one, and all transactions share the limit of the queue and the estimate of the latency.

**Test.** `TestReadsThatWaitForLagDelayNoOtherTransaction`.
