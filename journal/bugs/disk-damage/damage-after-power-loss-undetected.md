# After a power loss, damage to the newest log records went undetected

**Found by** a model-written reading of [the journal](../../storage.md).

**Symptom.** With one flipped bit in the last synced batch, a store opened without that batch and without an error. An orderer would lose votes.

**Cause.** The file with the synced length of each log was written after every sync, but was itself synced only rarely. After a power
loss, damage past the stale length looked like a torn write.

**Fix.** That file is now synced after each sync of a log. The two syncs cannot overlap, because a length that is durable before its
data would report a power loss as damage, on all machines at once.

**Cost.** A second `fdatasync` for each group commit. In three alternating runs of `BenchmarkAppendAndSync/2048` on a heavily loaded machine,
the median rose from 529, 822 and 1,016 µs to 924, 1,302 and 1,623 µs. The effect on a transaction's latency was not measured.

**Test.** `TestDamageToLastSyncedBatchIsDetectedAfterPowerLoss`.
