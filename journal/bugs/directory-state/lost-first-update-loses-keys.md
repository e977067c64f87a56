# The loss of the first update after the upgrade or a recovery lost keys

**Found by** model-written reviews of [an earlier fix](../retired-keys/rotation-undone-by-two-directory-backups.md).

**How it showed.** An orderer applied that update, and the executors' were lost. The rotation could no longer be withdrawn, and the executors
refused every later update. Likewise, a new collection's key was lost with that update and the collection's own.

**Cause.** Before that update, an executor has no secret that the directory can encrypt to and that an early copy of the directory lacks.
The update therefore had the only copy of its shares, and of the secret to which the directory encrypted later ones.

**Fix.** The directory keeps both under the release share and an [escrow key](../../../docs/internals/keys.md#update-keys), whose secret travels with the
orderers' approvals. Either an orderer has it, and `company update --from` restores the keys, or no orderer approves them, and they can be
withdrawn. A collection cannot be withdrawn, so `accept` must first see an orderer's escrow secret. Both need a flag: without input from a
node, the directory can give an executor nothing that it would not also give the early copy.

**Elsewhere.** `company recover` deleted all issued keys, also the last copy of a lost update's. It now keeps them, and an executor ignores
one that no descriptor or approval names.

**Cost.** One `accept --from` after the upgrade or such a recovery. The two copies of the directory yield the keys again if an orderer's
`config.json` is disclosed too, until the next resharing.

**Tests.** `TestLostFirstUpdateIsRestoredFromOrderer`, `TestTwoLostUpdatesKeepKeyOfNewCollection`,
`TestOrdererApprovesNoRotationOfLostFirstUpdate`, `TestRecoveryKeepsKeysOfLostUpdate`, `TestExecutorIgnoresIssuedKeyThatRecoveryAbandoned`.
