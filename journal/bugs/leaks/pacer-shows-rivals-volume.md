# A supplier's block intervals showed one maker its rival's order volume

**Found by** a model-written review of the journal and the manual of v0.1.0.

**Symptom.** In the simulator, maker a's orders changed the messages between the supplier and maker b.

**Cause.** An orderer had one pacer, which counted the blocks, batches, transactions and firewall latencies of all collections. It set the
times of shared batches and proposals, and the interval that the orderer requests from other members.

**Fix.** Each shared collection has a pacer that counts only that collection. It charges each block and batch 8 times, in place of the
load that it may no longer count; the number of collections would itself show that rivals exist. Private collections still count all.

**Failed attempt.** With a median of 64 latencies, one collection adapted too late for `TestLeaderMayFollowRequestedIntervalButNotExceedIt`.
It now uses 32.

**Cost.** Shared collections are slower under a moderate load, and no longer yield blocks to a busy private one. The simulator, which
charges no CPU time, gave these figures for one seed. The effect on saturated machines was not measured.

| Shared / private tx/s | Shared p50 / p99 in ms, before | After | Shared blocks/s, before | After |
|---|---|---|---|---|
| 10 / 0 | 18 / 24 | 18 / 24 | 10 | 10 |
| 60 / 0 | 20 / 28 | 26 / 41 | 56 | 43 |
| 300 / 0 | 24 / 32 | 37 / 55 | 101 | 37 |
| 300 / 2,000 | 31 / 43 | 38 / 59 | 60 | 37 |

**What remains.** The collections share processors and disks. An orderer that waits for a core lengthens all of its intervals, whatever
uses the cores.

**Test.** `TestRivalsOrderVolumeChangesNoPacedMessage`.
