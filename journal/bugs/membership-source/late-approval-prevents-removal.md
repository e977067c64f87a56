# A late approval of an addition left two members without a majority

**Found by** a model-written review of [adding a member](../../adding-a-member.md), and reproduced in the simulator.

**Symptom.** Two of three members withdrew a newcomer and then removed the third, which had withheld its approval. If that approval arrived between the two changes, the collection had four members. The removals then never committed.

**Cause.** The first removal did not void the addition until it committed, and two of four members are no majority.

**Fix.** An orderer whose company has approved a newcomer's removal no longer offers that addition, and does not vote for it. A quorum of three members needs every company, so a faulty leader that
has all signatures cannot commit it either. The rule only withholds votes, so it applies in every format. The addition and its removal then both stay out of the log, and neither counts as pending.

**Boundary.** An addition that commits before the update with the withdrawal is a completed one, and two of its four members can only close the collection.

**Cost.** Such an orderer repeats an empty offer every 16 s until the log has a later key, since a voter keeps the last offer of each sender.

**Test.** `TestLateApprovalOfWithdrawnAdditionPreventsNoRemoval`.
