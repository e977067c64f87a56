# An added member erased a version that it needed after joining

**Found by** a model-run test of membership changes on real processes, in format 4, without a fault.

**Symptom.** Three companies added a fourth to `dep`, and committed a read of `all` before it had joined. Then either `all` closed and the fourth set a retention in its copy, or `all` removed the three.
The fourth company's executors installed a base. After joining they waited for `the history of a dependency` for good.

**Cause.** Only the dependent's voters at other companies request a [hold](../../../docs/internals/membership.md#late-members), and only an open log of which they are members counts their requests.
A closed copy inherits only a hold that is already active, and a removal ends the hold of the removed members. The added member's executors do not know the dependent until it joins.

**Test.** `TestKnownBugAddedMemberErasesReadInClosedCopy`.
