# A collection of two members pauses while it adds a third

**Open.** Known since [adding a member](../../adding-a-member.md) was designed, and reproduced in the simulator.

**Symptom.** From the join block until the new member has installed the exported state, no write gets a receipt. A collection of three members keeps working meanwhile.

**Cause.** The new member votes from the join block on, and a quorum of three members needs all of them. A seat that votes only after a second change would end the pause. That is untried.

**Test.** `TestKnownBugAdditionPausesCollectionOfTwoMembers`.
