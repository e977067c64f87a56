# A partner's writes of many keys delay a slower member without bound

**Found** by a model-run test of overload, on v0.3.0.

**Symptom.** A partner wrote transactions of 2,000 one-byte values for 50 s. At a member whose executor had 0.3 of a core, the wait of a put grew to 73 s.

**Cause.** Voters delay a block by at most 32 times the work that its header declares, and no header declares keys. The slowdown also starts late, because each release counts for at most 500 ms of lag.

**Fix.** An orderer measures the ratio of execution time to declared work, and requests twice that once the time to a release grows beyond 3 s. In format 4 the slowdown can reach 512. Above 32 it applies only
to the work of bytes, so a faulty member gains little power over small transactions. Format 3 gets the earlier start, but keeps the limit of 32, which orderers of v0.3.0 enforce.

**Failed attempts.** Ending the slowdown with the backlog let the waiting batches in at once, and the lag passed 15 s again. Lowering it every 2 s did too, since full blocks give feedback more slowly.
Voters at first obeyed the higher requests in every format, which a model-written review found. They then reported those as misbehavior before format 4, and so accused an honest peer that had
committed the change of format first; seeds 60 and 99 of `TestFixedSeeds` showed that. They now drop such a request, which its sender renews.
The simulated lag now stays below 10 s.

**Cost.** After an overload, blocks stay slower for up to 16 s. A faulty member can limit a shared collection to about 320 KiB per second and shard, instead of 5 MiB.

**Tests.** `TestWideWritesCannotOutrunSlowerExecutors` and `TestMeasuredSlowdownExceeds32OnlyWithByteSlowdowns`. `TestKnownBugWideWritesOutrunSlowerExecutorsInFormat3` shows what remains.

**Still open in format 4.** On real processes, the slower member's put waited 11 s in the one run after the fix. At a70243dc it waited 64 s on a busy machine and 51 s on an idle one,
while the simulated test passes. Whether a later commit caused that, or the first run was an exception, is unknown. 6cf66215 and a70243dc changed which requests a voter obeys, and have not been ruled out.
