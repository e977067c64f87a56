# A restore made purged records readable again

**Found by** a model-run test of the documented limits.

**How it showed.** After an accepted loss, a scan returned every record that had been purged since the backup, also on a shard that had lost no disk. No step mentioned purges.

**Cause.** The purge markers were discarded with the abandoned blocks.

**Fix.** A stopped executor's report lists its purged keys. If the plan abandons one, it prints the keys, and the orderers refuse every earlier profile until the operator has repeated the purges and run
`cordon company resume-clients`. An executor whose store has a lost purge that no report listed, as after a restore from a backup, refuses to start.

**Rejected.** Keeping the markers at the surviving executors would make their results differ from those of their restored peers.

**Cost.** Applications wait for the operator and for one more update. A purge that only the lost machines knew gets only a line in the plan. The reproducer was ported, to take the new step.

**Tests.** `TestRestoreDropsNoPurgeThatAStoreKnows`, `TestRestoreListsLostPurgesAndSuspendsEarlierClients`.
