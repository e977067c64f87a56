# Removed members that share a dependent block the erasure

**Open.** It is the cost of [another fix](removed-members-read-stops-dependent.md), and was reproduced in the simulator.

**Symptom.** Four of seven members remove the other three. One of the four shares a dependent with those three, and its executors erase nothing more in the collection. The other members do.

**Cause.** The three are a quorum of the dependent, and are not told of their removal. They can commit a read of the last position that they have, at any later time and without this company's vote.

**Why no executor can fix it.** Such a read is valid in every released format, its result is the value before the purge, and every member must compute that result. An executor that has deleted the value
stops the dependent for good, or forks from the three. Nothing in the dependent's log excludes a later read, and a minority can put nothing there that binds the quorum.
The value is thus still in use, and only a change of the dependent ends that. A refusal of the purge is no fix either, since the other members do not know the dependent.

**What a fix needs.** A change in the dependent's log that drops a dependency. If one member could cause it, a faulty one could end the others' reads. It would have to carry the signed removal, and so tell the
omitted members, which the protocol [avoids](../../../docs/internals/membership.md#dependents). That was not built.

**Mitigation.** `cordon status` used to ask for `cordon retention advance`, which cannot help. It now names the dependent and the remedy: remove those members from it, or close it, which needs no partner.

**Test.** `TestKnownBugRemovedMembersInDependentBlockErasure`, which also requires that status, and the erasure after the closure.
