# An approver that lacks a block's batches misses the closure

**Found by** a model-written simulator test of the untested case of [the missed closure](approver-misses-closure.md). Five model-run attempts on real processes caught up.

**Symptom.** One company's orderers lose the batches of a large block, and no other message, until the other three members have committed a closure. Two minutes after the last loss, they
still wait for that block and are not ready. They catch up if they lost every message instead, or once the company restarts its nodes.

**Cause.** A voter that already has the block asks only for its batches, and a closed log ignores that request from another company.

**Fix.** A former member gets the committed batches of the epochs in which it was a member, and no others.

**Test.** `TestApproverWithoutBatchesGetsClosure` and `TestFormerMemberGetsOnlyTheBatchesOfItsEpochs`.
