# Discovery refused a valid call for its keys, or never found them

**Found by** a model's review of the discovery, and reproduced in the simulator.

**How it showed.** A transaction had an `add`, a `transfer` or a `copy` before a call whose keys depend on that record. It ended as `unknown` on every retry. If the record's earlier value implied over 2,048 keys, it got a final refusal.
A call also got that refusal if its discovery function listed over 64 MiB of spare records.

**Cause.** The client applied only puts and deletes to its copy of the records. It also counted the records that it had merely prefetched as the call's.

**Fix.** After a miss, and before a refusal, the client runs the earlier operations with the executors' code. Prefetches have their own bound, and cause no error.

**Cost.** Such a transaction takes two attempts. Reading those records in the first would cost a round trip in every transaction that combines an `add` with a call.

**A second review** found two more cases. The fix had converted a purge to a delete of the empty key, so every transaction with a purge before such a call stayed `unknown`.
And a discovery function that itself read over 64 MiB still caused the final refusal. It now fails instead, and the client runs the call.

**Tests.** `TestDiscoveryFollowsEveryEarlierOperation`, `TestDiscoveryFollowsEarlierPurge` and `TestLargeListedRecordsCauseNoRefusal`.
