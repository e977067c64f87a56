# A cluster with f+1 latest disks did not recover under a log retention

**Found by** a model-run test of retentions, on v0.3.0.

**Symptom.** Two emptied orderers took their anchor from a third whose log ended below the horizon. With one shard they waited for good. With two they quarantined their stores eight times, and exited.

**Cause.** An anchor was chosen once. The only way to a later one was to report the intact store as corrupt, which needed f+1 horizons and no replacement.

**Fix.** An outdated log asks for a later anchor while it runs, and continues there once it has verified one. The store, the votes and the other logs stay.
A recovering orderer starts that search on one peer's horizon.

**Rejected.** Waiting for an anchor at the highest stated horizon lets one faulty peer block every recovery. Letting every orderer believe one peer lets that peer make a lagging cluster skip blocks that only it holds.

**Failed attempt.** The first version required an anchor above the last committed block. A voter that is cut off from its own cluster goes on committing with the other members,
and delivers nothing, so it refused every anchor. A model-run test of this fix found that (`TestVoterThatWasCutOffFromItsClusterContinuesAtAnAnchor`).

**Cost.** The machine restarts once for each outdated collection.

**Test.** `TestEmptiedOrderersRecoverFromAnOutdatedAnchor`, `TestOutdatedOrdererContinuesAtAnAnchor` and `TestFalseHorizonMakesNoOrdererSkipBlocks`.
