# Replacing orderers could destroy the last escrow secret

**Found by** a model, by reading, and reproduced in Go tests.

**How it showed.** A replaced orderer's configuration restored no key of an update that the executors had lost. Nothing kept a company from
replacing every orderer that could.

**Cause.** A replacement's bundle had no [escrow secret](../../../docs/internals/keys.md#update-keys), and the directory stores none.

**Fix.** The bundle has its own update's secret, and every orderer stores forwarded ones. Neither covers an earlier key by default, so
`replace-node` refuses to leave no cluster with f+1 orderers that were never replaced, until
[the executors are confirmed](../retired-keys/lost-orderer-blocks-key-withdrawal.md). A recovery of the directory keeps that condition.

**Cost.** An upgraded company with one shard and f=1 confirms its executors once, before it replaces a third orderer. Replacements from before
the upgrade count too. The confirmation needs no running node, and a lost executor must be replaced first.

**Tests.** `TestReplacedOrdererRestoresKeys` and `TestReplacementsKeepEscrowSecretUntilExecutorsAreUpdated` fail without the fix.
