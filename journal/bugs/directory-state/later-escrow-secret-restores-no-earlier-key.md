# A later update's escrow secret restores no key of the first update

**Found by** a model, as a lead about the [escrow keys](../../../docs/internals/keys.md#update-keys), and reproduced in Go tests.

**How it shows.** One orderer applies the first update after the upgrade, and the executors' updates are lost. After a command has read
that orderer's secret with `--from`, the other orderers accept a later update. `company update --from` with their configurations does
not restore the first update's keys, although the manual said so. If every orderer that applied the first update is lost too, and no
executor has it, the approved keys are lost.

**Cause.** Each update has its own escrow key. The directory stores no escrow secret, so it cannot put an earlier one into a later update.
The directory also stopped guarding the other orderers as soon as it had seen one orderer's secret.

**Fix.** `company update --from` forwards the secrets that it has read to the orderers. An orderer that has skipped an update with keys accepts
only one that forwards a secret which restores them, unless [every executor is confirmed](../retired-keys/lost-orderer-blocks-key-withdrawal.md).

**Elsewhere.** The guard also missed keys that were issued after the confirmation, ended at the withdrawal of any one rotation, and ended
at the sight of a [replaced orderer's](replaced-orderer-lacks-escrow-secret.md) later secret.

**Rejected on paper.** Storing the secret from `accept` until the next update: the manual asks for a backup at exactly that time, which with
a copy from before the bundling would yield every key until the next resharing.

**Cost.** An orderer that has missed every update since the upgrade needs one that was written with `--from`.

**Limit.** An honest leader proposes a rotation only once 2f+1 orderers of each cluster offer it. A faulty one can commit it on one offer. If
that orderer was updated before the executors, and it and all other copies of the update are then lost, nothing can decrypt the key.

**Tests.** `TestUpdateForwardsLoadedEscrowSecrets` and the four cases of `TestOrdererAcceptsOnlyKeysThatItCanRestore` fail without the fix.
The first case has the steps of the former expected failure, up to the update that is now refused.
