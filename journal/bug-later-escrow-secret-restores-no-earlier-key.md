# A later update's escrow secret restores no key of the first update (partly open)

**Found by** a model, as a lead about the [escrow keys](../docs/keys.md#update-keys), and reproduced in Go tests.

**How it shows.** One orderer applies the first update after the upgrade, and the executors' updates are lost. After a command has read
that orderer's secret with `--from`, the other orderers accept a later update. `company update --from` with their configurations does
not restore the first update's keys, although the manual said so. If every orderer that applied the first update is lost too, and no
executor has it, the approved keys are lost.

**Cause.** Each update has its own escrow key. The directory stores no escrow secret, so it cannot put an earlier one into a later update.

**Fix of one part.** `company update --from` forwards the secrets that it has read to the orderers. The executor's error now asks for the
configurations of all updated orderers. An orderer may store a few more secrets.

**Still open** for an orderer whose first update was written without `--from`, after the confirmation. By the code, it also holds for a replaced orderer.

**Design, not attempted.** Keep `HasRotation` after the confirmation, so that an orderer that skipped the first update accepts only one that
forwards its secret, and give `replace-node` a `--from`. That would widen [another bug](bug-lost-orderer-blocks-key-withdrawal.md), so
it needs that one's fix first.

**Tests.** `TestUpdateForwardsLoadedEscrowSecrets` fails without the fix. `TestKnownBugLaterEscrowSecretRestoresNoEarlierKey` is an expected
failure, and shows that passing all orderers restores the keys.
