# An orderer's replacement waited for an emptied peer, which waited for the replacement

**Found by** an independent model-run test of the recovery from witnesses.

**Symptom.** One orderer's machine and another's disk were lost. `cordon node apply` timed out at each orderer, and forbade further updates.

**Cause.** `apply` waited for the collection to resume. That needs an answer from the new machine, which starts only after all updates.

**Fix.** An orderer also sets `LacksPartners` if a voter is recovering and the other connected ones are no quorum.
`apply` does not wait for a collection that was in that state both before and after the update.

**Cost.** As during a partner's outage, a successful `apply` does not show that such a collection works.

**Test.** `TestOrderersReportRecoveryThatNeedsStoppedPeer`. The original script passes.
