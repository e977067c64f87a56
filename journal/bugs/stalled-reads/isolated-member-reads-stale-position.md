# A member that is cut off reads a dependency at an old position

**Open.** Found by a model-written review of the guarantees.

**Symptom.** Company a reaches no other member of `a+b+c+d`. A minute after b's receipt, a read in a's private collection still gets the position before it. The read is exact at the position in its receipt, and respects its minimum.

**Cause.** Freshness is measured against the blocks that the reading collection's voters hold. They cannot tell an idle dependency from an unreachable one without asking its quorum, and such reads would then end during every outage of that quorum.

**Test.** `TestKnownBugIsolatedMemberReadsStalePosition`.
