# The audit checked a block's vector against the members that follow it

**Found by** a model-written review of the simulator's monitor.

**How it showed.** On a block that adds a member, the audit and the monitor accepted a vector that is lower than that of a block which only the new member lacks. The voters refuse that.
On a block that removes a member, the same mistake made both stricter than the voters.

**Cause.** Both took the members from the block itself, whereas the voters take those of its epoch.

**Fix.** Both take them from the preceding block.

**Test.** `TestBlockThatAddsMemberNeedsClosedVector`. No test shows the removal.
