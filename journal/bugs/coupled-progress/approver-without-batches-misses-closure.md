# An approver that lacks a block's batches misses the closure

**Open.** The untested case of [the missed closure](approver-misses-closure.md). Five model-run attempts on real processes caught up, but the simulator reproduces it.

**Symptom.** One company's orderers lose the batches of a large block, and no other message, until the other three members have committed a closure. Two minutes after the last loss, they
still wait for that block and are not ready. They catch up if they lost every message instead, or once the company restarts its nodes.

**Cause,** by inference: a voter that already has the block asks only for its batches, and a closed log ignores that request from another company.

**Test.** `TestKnownBugApproverWithoutBatchesMissesClosure`.
