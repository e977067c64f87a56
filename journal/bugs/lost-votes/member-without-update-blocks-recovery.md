# A connected member without a collection blocked its recovery

**Found by** an independent model-run test of the recovery from witnesses.

**Symptom.** Three of four members had updated for a new collection, and one of them emptied two orderers. The collection halted until the fourth stopped its nodes.

**Cause.** `IsRecoveryBlocked` counted every voter with a link toward the quorum for a recovery batch, and all collections share a link.

**Fix.** While more than f voters of a cluster claim to be recovering, each voter requests its peers' status once a second, and omits those that have not answered for 4 s.
Dropping the condition after a timeout was rejected: one faulty member of four could then end terms at will.

**Cost.** A silent member now has [that of an offline one](absent-fourth-member-blocks-recovery.md).

A member that answers and never votes is [a separate bug](member-without-votes-blocks-recovery.md).

**Test.** `TestRestoredOrderersRecoverBesideSilentFourthMember`. The original script passes.
