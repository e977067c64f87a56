# Two restored orderers waited for a member that the quorum did not need

**Found by** an independent model-run test of the recovery from witnesses.

**Symptom.** One of four members was offline, and another restored two orderers. The shared collection halted until the first returned.

**Cause.** `isQuorumLost` counted the offline member's voters, so the recovery from witnesses never began.

**Fix.** If more than f voters of one cluster are recovering, it omits the disconnected voters too. The set of witnesses that a recovery needs is unchanged.

**Cost.** While a member is offline, a cluster that the quorum then needs can end terms with more than f false claims. It could already halt the collection.
A member whose orderers stay connected and never vote is [a separate bug](member-without-update-blocks-recovery.md).

**Test.** `TestRestoredOrderersRecoverWithoutFourthMember`. The original script passes.
