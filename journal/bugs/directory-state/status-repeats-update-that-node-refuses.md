# After a lost update at one node, `company status` asked for ever for an update that the node refused

**Found by** a model-run test of the operator's tools.

**How it showed.** A company directory was lost after an update with a rotation, a retention or an `operator revoke` had reached one executor. `status` asked for an update, which that executor refused.
That update made `company recover` fail. After a lost `operator revoke`, the executor refused even a recovered directory's update.

**Cause.** The [earlier fix](lost-update-at-one-node-goes-unreported.md) skipped the lost revision, but a node also requires the lost update's content. The update then erased the directory's record that the node was ahead.
`recover` took a revocation of the operator certificates only from over f nodes.

**Fix.** `status` names `recover` whenever a node is ahead, and keeps that step until the node confirms a later update. `recover` takes the last revocation that any node has.

**Cost.** A faulty node whose configuration is passed to `recover` can revoke the operator certificates, by at most 16 generations.

**Limit.** One node's claim of a replacement is still not adopted, since it would let a faulty node choose keys. `status` says to replace a node that refuses for that reason.

**Tests.** `TestNextStepsRecoverChangesOfLostUpdateAtOneExecutor` and `TestFaultyNodeCannotExhaustOperatorGenerations`.
