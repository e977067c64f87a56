# A split whose closure never commits blocks the dependency's erasure

**Open.** It is a cost of [splits](removed-members-block-erasure.md).

**Found by** a model-written review, and reproduced in the simulator.

**Symptom.** An honest member approves a closure together with a faulty company. That company offers the signatures only as a split of a dependent, and the dependency continues with all members.
The dependent's other members then erase nothing more in the dependency. Their erasure report stays true, but their status names only "a checkpoint of" the dependent.

**Cause.** A split needs only the signatures. The dependent can then neither read nor probe, so its entry never reaches a base, while the dependency's log still shows it as readable.

**Rejected.** Counting a split as the end of all reads is unsafe: it ends once one group leaves the dependent, and lagging voters could then accept an old position. Voters cannot require the commit, since omitted members never see it.

**Way forward,** by reading: the dependent removes the two approvers, or closes.

**Test.** `TestKnownBugSplitWithoutItsChangeBlocksErasure`.
