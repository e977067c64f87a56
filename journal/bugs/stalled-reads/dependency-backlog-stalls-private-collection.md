# One read of a backlogged dependency stops a private collection

**Open.** Found by a model-run test of overload, on v0.3.0.

**Symptom.** An executor restarted with 25 s of a shared collection to execute, on 0.3 of a core. After one read of that collection, no put to the private collection got a receipt for 62 s.

**Cause.** Orderers take a height for executable once they have delivered it, however far the executors lag. Blocks execute in order, so the read holds up every later one.

**Test.** `TestKnownBugReadOfBackloggedDependencyStallsCollection`.
