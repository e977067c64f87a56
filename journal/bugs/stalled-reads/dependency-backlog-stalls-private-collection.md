# One read of a backlogged dependency stops a private collection

**Found** by a model-run test of overload, on v0.3.0.

**Symptom.** An executor restarted with 25 s of a shared collection to execute, on 0.3 of a core. After one read of that collection, no put to the private collection got a receipt for 62 s.

**Cause.** Orderers take a height for executable once they have delivered it, however far the executors lag. Blocks execute in order, so the read holds up every later one.

**Fix.** An origin rejects a read with `minimum_not_reached` while its cluster has owed a release of the dependency for over 5 s. The SDK retries. That protects only the origin's own cluster: a partner's
read in a shared collection, or a cross-shard read, can still wait in the log.

**Cost.** Reads of a dependency end while its executors stay over 5 s behind.

**Test.** `TestReadOfBackloggedDependencyDelaysNoWrite`.
