# A late approval of an addition leaves two members without a majority

**Open.** Found by a model-written review of [adding a member](../../adding-a-member.md), and reproduced in the simulator.

**Symptom.** Two of three members withdraw a newcomer and then remove the third, which has withheld its approval. If that approval arrives between the two changes, the collection has four members. The removals then never commit.

**Cause.** The first removal does not void the addition until it commits, and two of four members are no majority.

**Test.** `TestKnownBugLateApprovalOfAdditionPreventsRemoval`.
