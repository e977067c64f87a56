# An added member erased a version that it needed after joining

**Found by** a model-run test of membership changes on real processes, in format 4, without a fault.

**Symptom.** Three companies added a fourth to `dep`, and committed a read of `all` before it had joined. Then either `all` closed and the fourth set a retention in its copy, or `all` removed the three.
The fourth company's executors installed a base. After joining they waited for `the history of a dependency` for good.

**Cause.** Only the dependent's voters at other companies request a [hold](../../../docs/internals/membership.md#late-members), and only an open log of which they are members counts their requests.
A closed copy inherits only a hold that is already active, and a removal ends the hold of the removed members. The added member's executors do not know the dependent until it joins.

**Fix.** The added company's directory knows of the addition from its first `cordon collection join`, and that company approves every closure and removal in its own copy.
Each update and bundle of an executor names the unfinished additions. The executor then installs no base in a collection with such an approval, unless it has had at most three members. It still releases a fetched base, so it stays ready.
The update that introduces the dependent also ends this hold, so the ordinary rule for dependents takes over without a gap. `join --abandon` ends it for an addition that was given up. No block, message or log format changes.

**Rejected.** An inherited hold after every removal or retention in a closed copy changes which blocks the voters accept, and costs every member a command.
A refusal of the removal or the closure would let an unfinished addition prevent a partner's leaving. A hold in every collection would delay erasures that the log's hold already handles.

**Limits.** The configuration has the field only once the company has approved format 4, because v0.3.0 refuses it. If the company approved the closure or removal before its first `join`, its executors need one more update
before the members update theirs; `join` and `cordon company status` say so. A company that runs its first `join` only after the read is unprotected until then.
A founder needs no such hold, since the update with its approval also has every dependent that it has accepted.

**Cost.** During an addition, the added company erases nothing in those collections, even in one that the dependent cannot read. The other members are unaffected.

**Tests.** `TestAddedMemberKeepsVersionsInClosedCopyUntilItJoins`, `TestAddedMemberKeepsVersionsThatRemovedMembersHaveRead`, `TestAbandonedAdditionDelaysNoErasure` and `TestExecutorsKnowUnfinishedAdditionUntilItIsAbandoned`.
