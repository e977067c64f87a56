# Stalled dependency reads make a shard refuse all private transactions

**Found** by a model-run test of outages, on v0.3.0.

**Symptom.** While another shard was down, one client sent 2 MB with a read of each of seven dependencies. Small writes without a read then ended as `overloaded`, until that shard returned.

**Cause.** An origin learns of a stall only from an overdue batch, so each dependency puts at least one batch in its outbox. Those count toward the limit that all clients share.

**Fix.** Batches with reads have a quota below the one at which an origin is overloaded, and large ones a smaller one. Exempting stalled batches instead would exceed the origin's quota at its peers.

**Cost.** An origin has at most about 4 MiB of large reads in flight. Stalled ones can use that up for the other dependencies.

**Test.** `TestStalledReadsLeaveRoomForOtherTransactions`.
