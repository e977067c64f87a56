# A recovery erased the only key that a shard could get

**Found by** a model-run test of the operator's tools.

**How it showed.** An update with a new collection had reached one shard when the company directory was lost. After `company recover` from a backup that had the key, the other shard's executors refused every update, and could not be replaced.

**Cause.** The recovery took one node's descriptor as proof that every executor had the key, and erased the key and the imported records.

**Fix.** The recovery stores the backup's keys of every recovered collection as issued keys, encrypted to each executor, exactly as the lost update did. Every later update carries them. The records stay until the next update.

**Rejected.** Keeping the plain secret would make the next update introduce the collection, which the nodes that have it refuse.

**Cost.** The first update after a recovery may carry records that some executors already have.

**Test.** `TestRecoveryIssuesKeyAndRecordsThatOnlyTheBackupHas`.
