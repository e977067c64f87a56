# A new member's leader panicked during the update that added a second collection

**Found by** a model-run test of additions, on v0.3.0.

**Symptom.** A nil pointer in `Frontier.getFirstHeight`, once 2f+1 other orderers had the update.

**Cause.** Adopting the dependency raised its entry to a block that another entry names. The leader had no log of that collection yet.

**Fix.** Leaders use the voters' test of whether a block is held, and propose nothing that needs a missing one.

**Cost.** One leader change.

**Test.** `TestLeaderWithoutNewDependencyDoesNotProposeIt`.
