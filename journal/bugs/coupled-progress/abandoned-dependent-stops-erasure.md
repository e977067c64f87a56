# An abandoned collection stopped the erasure in its dependencies

**Found by** a model-run test of erasure, on the real programs.

**Symptom.** A company listed an unstarted collection as abandoned. Its executors then erased nothing more in `all`, and waited for a checkpoint of that collection. Once `all` was closed too, `cordon retention advance` did not help.

**Cause.** The orderers submitted no probe to an abandoned collection, because the executors were meant to ignore it. Only orderers get that list. The simulator hid this, since it gives every node the orderers' directory.

**Fix.** Both exceptions are deleted. The same update closes an abandoned collection, which then gets probes like any other dependent.

**Rejected.** Giving the list to the executors. A collection may have committed reads before a company abandons it.

**Cost.** The probes of one more idle dependent.

**Test.** `TestAbandonedDependentDelaysNoErasure`.
