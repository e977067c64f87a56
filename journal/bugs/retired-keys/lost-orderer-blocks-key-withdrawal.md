# The loss of the orderers' first updates and of one orderer blocks later updates

The [signed node state](../../signed-node-state.md) has since closed the open case, and replaced the escrow keys and the tests that this entry names.

**Found by** a model, as a lead about the [escrow keys](../../../docs/internals/keys.md#update-keys), and reproduced in a Go test.

**How it shows.** The first update after the upgrade has a key rotation. The orderers' copies and one orderer's `config.json` are lost. The other
orderers refuse every later update, even if all executors have the keys, and `company recover` withdraws nothing without the lost file.

**Cause.** The directory can exclude neither that an executor lacks the keys, nor that the lost orderer has put their approval into a log.
Dropping either check could leave a collection with a key that no executor has.

**Fix, if the executors have the keys.** `company update --from` also reads each executor's TLS certificate, from a configuration without its
secrets. If all are from updates since the upgrade or recovery, the executors can decrypt every issued key, and the orderers need no escrow
secret. The directory records a digest of each such certificate, since a restored copy of it can repeat a revision.

**Still open, if the executors' updates are lost too.** The lost orderer may have offered the approval, and a faulty leader may have committed
it. The directory and the surviving configurations are the same in both cases, so no offline command can tell that a withdrawal is safe.
Evidence from each log was not attempted. The workaround takes that risk: restore a backup of the company directory from before the
rotation, and recover it from f+1 surviving orderers.

**Tests.** `TestUpdatedExecutorsMakeEscrowSecretUnnecessary` has the original trigger, and `TestUpdateOfAnotherDirectoryCopyConfirmsNoExecutor`
the repeated revision. `TestKnownBugLostOrdererBlocksWithdrawalOfLostKeys` is the expected failure, and also checks the workaround.
