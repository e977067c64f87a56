# Removed members that shared a dependent blocked the erasure

**Fixed in format 4.** It was the cost of [another fix](removed-members-read-stops-dependent.md), and was reproduced in the simulator.

**Symptom.** Four of seven members remove the other three. One of the four shares a dependent with those three, and its executors erase nothing more in the collection. The other members do.

**Cause.** The three are a quorum of the dependent, and were not told of their removal. They could commit a read of the last position that they have, at any later time and without this company's vote.

**Why no executor can fix it.** Such a read is valid in every released format, its result is the value before the purge, and every member must compute that result. An executor that has deleted the value
stops the dependent for good, or forks from the three. A refusal of the purge is no fix either, since the other members do not know the dependent.

**Fix.** A [split](../../../docs/internals/membership.md#splits) puts the signed removal or closure into the dependent's log. Every later header lists both groups of members, and no block reads the dependency
while both order the dependent. An executor counts only the omitted members that no split names.

- **No fork.** The split is an ordinary change of the dependent, so all members agree on the last block that may read. Voters that restart find it in the header.
- **No veto.** It needs the signatures of at least two members that block every quorum of the dependency.
- **Not permanent.** Once the dependent has removed one group, or is closed, it reads the dependency again. A first version forgot the closure, and a closed copy then erased nothing.

| Rejected on paper | Reason |
|---|---|
| A lease: a read must name a recent block | It needs blocks in every idle collection and compares the clocks of two logs. Reads that allow stale data would fail in a long outage |
| A floor that any member may set just above the dependency's last block | It discloses less, but any faulty leader could delay reads. The omitted members may also lack the last blocks before the change, and then could not accept a floor that is high enough |
| Telling the omitted voters without a block | They forget it with a disk, and no executor could verify that they know |

**Cost.** The omitted members learn who approved the removal, its public key, and that the collection has a retention of versions. Their reads of it fail with `dependency_closed`, where they returned the last state.
Nothing is sent without that retention, or for fewer than three omitted members.

**What stays open.** Format 3 has no split. Nor has a dependent with a member that the dependency never had, which must not see the evidence; the manual lists the other limits.
The erasure also waits while the dependent has no quorum that votes for the split, as it waits for any stalled dependent. `cordon status` names the dependent and the remedy: remove those members from it, or close it.

**Tests.** `TestRemovedMembersInDependentDelayNoErasure`, `TestSplitEndsTheReadsOfOmittedMembers`, `TestSplitLastsFromTheRetentionUntilTheOmittedMembersAreRemoved`, `TestFaultyMembersCannotCauseASplit`
and `TestNoBlockReadsADependencyAfterASplit`. `TestKnownBugRemovedMembersInDependentBlockErasure` shows format 3, and `TestKnownBugRemovedMembersBlockErasureBesideForeignMember` the foreign member.
