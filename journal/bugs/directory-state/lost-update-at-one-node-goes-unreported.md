# A node with a lost directory's last update refused the next one, and no step was open

**Found by** a model-run test of the operator's tools.

**How it showed.** A company directory was lost after its last update had reached one node. That node refused the restored directory's next update, which had the same revision.
Its state then confirmed that update, and `company status` reported no open step.

**Cause.** One node's later revision does not prove that the directory is an old copy, since that node may be faulty, so nothing used it. A state named its update only by the revision.

**Fix.** `status` names such a node, and the next update skips its revision. `confirm` refuses a state whose certificate lacks the tag that this directory gave the revision.

**Cost.** A faulty node can make each update skip 16 revisions, and can keep a step open, as it can by signing no state.

**Limit.** A certificate from v0.3.0 has no tag. If that version wrote the lost update, the operator must confirm the states before the next update, as the manual says.

**Tests.** `TestNextUpdateSkipsRevisionOfLostUpdateAtOneNode`, `TestStateOfLostUpdateConfirmsNoUpdateWithItsRevision` and `TestFaultyNodeCannotExhaustRevisions`.
