# Signers that approved different versions in their closed copies each sent the same goods

**Found by** a model-written review of [the fix for handlers that read](closed-copies-send-goods-on-two-channels.md), and reproduced in a test.

**How it showed.** Two signers each replaced `on_verdict` in their copy of a closed source, with a version that returned a rejected lot on the channel that this signer signs alone. Both destinations accepted it.
One replacement is enough if the other copy's unchanged version sends too.

**Cause.** A copy's owner installs a version alone, and the version chose the channel. A destination detects two copies of the same goods only on its own channel.

**Fix.** Unless one company signs all channels of the collection, the route of a verdict's goods follows from what all copies have in common:

- A copy keeps the last version that all members have approved. Another source may send only on the channel that this version's key function declares for the verdict, or on the verdict's own channel if it declares none.
  If it declares several, only that version sends.
- The verdict of a follow-up sends only on the follow-up's channel, since the copies may have different variants of it.

All messages that descend from one verdict are then on one channel, or begin with those of one handler that has read nothing. A message arrives only if it is in the copy of each signer of its channel, and a copy applies a verdict once.

| Other design | Why not |
|---|---|
| The signers attest their versions to each other | One copy may have applied the verdict under the earlier version already |
| Any channel with one particular signer | The copy of a second signer gets a rejection for a message that the first never sent, and sends the goods on alone |
| A fixed route for each channel | A hub either sends rejected goods again or returns them, and only its contract says which |
| A replaced version sends nothing | A handler that fails or reads a record could never return its goods |

**Cost.** In such a collection, a new version cannot choose a new route, and returned goods that are rejected again cannot take a third channel. A version that refunds them in the closed copy always applies.
Executors keep one more compiled program for each replaced contract, and a delivery that sends also runs its key function.

**What remains.** Two halves of the members that close separately [need not agree on the last blocks](../../../docs/internals/membership.md#changes-of-membership). If one of those installs a version that changes a route,
the copies have no last version in common, and each can send on its own route (`TestKnownBugUpgradeInFlightAtSeparateClosuresSendsGoodsTwice`). Members that approve one closure together are not affected.
Treating the last blocks' versions as replaced only moves that boundary, since either copy may be ahead. A fix would require that all versions of the blocks in flight declare one route. It needs the closure's last finalized position in the header, and is not built.

**Format 3** is not affected, since its closed collections apply no verdict.

**Tests.** `TestVersionsOfClosedCopiesSendGoodsOnOneChannel`, `TestVerdictOfFollowUpSendsOnlyOnItsChannel`.
