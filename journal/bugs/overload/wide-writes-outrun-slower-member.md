# A partner's writes of many keys delay a slower member without bound

**Found** by a model-run test of overload, on v0.3.0.

**Symptom.** A partner wrote transactions of 2,000 one-byte values for 50 s. At a member whose executor had 0.3 of a core, the wait of a put grew to 73 s.

**Cause.** Voters delay a block by at most 32 times the work that its header declares, and no header declares keys. The slowdown also starts late, because each release counts for at most 500 ms of lag.

**First fix.** An orderer measured the ratio of execution time to declared work, and requested twice that once the time to a release grew beyond 3 s. In format 4 the slowdown can reach 512. Above 32 it applies only
to the work of bytes, so a faulty member gains little power over small transactions. Format 3 keeps the limit of 32, which orderers of v0.3.0 enforce.
The slower member's put waited 11 s in one run, and 51 and 64 s in two later ones.

**Second cause.** That measurement needed a late release. A member with few transactions of its own releases little but checkpoints, and its first one took about 9 s.
Meanwhile the partner ordered at its own speed, so the lag was proportional to that speed: in a model, 10 s at twice the slower member's capacity, and 60 s at ten times.
The simulated test had a release for every block. The model has no change of format, so the suspected 6cf66215 and a70243dc are not needed to explain the failure.

**Fix.** A work window replaces the measurement and the fixed backlog of 3 s. The unanswered declared work may be what the executors have answered in the last 1.5 s, and at least 100 ms.
Beyond that, ordering is limited to half of their recent rate. That needs no release, and the model's lag is 6 to 13 s at 2 to 50 times the capacity.

**Failed attempts.**

- Ending the slowdown with the backlog let the waiting batches in at once, and the lag passed 15 s again. Lowering it every 2 s did too, since full blocks give feedback more slowly.
- Voters at first obeyed the higher requests in every format, which a model-written review found. They then reported those as misbehavior before format 4, and so accused an honest peer that had
  committed the change of format first; seeds 60 and 99 of `TestFixedSeeds` showed that. They now drop such a request, which its sender renews.
- The window first counted only the work from the oldest block that lacks its release. The put then waited 18 s in two runs. Once that release is 500 ms late, the blocks before it count too.
- With a least window of 100 ms also for a late release, the put waited 5 to 14 s in four runs, and 20 s in one on busy cores. It is now 40 ms in that case.

**Cost.** When a cluster's executors stop, its busy collections are slowed for 15 s, from 40 ms of unanswered work instead of 3 s. That is about 1,300 small transactions, and they then get about 1,000 per second and shard.
A burst above 100 ms of work on an idle collection waits for its first releases. A faulty member can limit a shared collection to about 320 KiB per second and shard, instead of 5 MiB.

**Tests.** `TestLagIsBoundedBeforeTheFirstCheckpointOfSlowerMember`, `TestWindowHardlyDelaysFastExecutors` and `TestWideWritesCannotOutrunSlowerExecutors`. `TestKnownBugWideWritesOutrunSlowerExecutorsInFormat3` shows what remains.
