# A partner's outage blocked a company's updates

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** While a partner was stopped, `apply` timed out at the company's first orderer and said to update no
other node.

**Cause.** It waited for a quorum in every collection, including those that only the partner could restore.

**Fix.** An orderer's status says whether a collection lacks other members' orderers. `apply` does not wait for one that
lacked them both before and after the reload. That first attempt failed with two shards, since a follower has no links
to the partners; it now learns of the outage from f+1 of its company's voters.

**Cost.** One field in `CatchUpAnswer`. The updated orderers report not ready until the partner returns.

**Tests.** `TestReloadWaitsForNoPartnerThatWasDownBefore`, `TestOperationsUpdateDuringPartnerOutage`.
