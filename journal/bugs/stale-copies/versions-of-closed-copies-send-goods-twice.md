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

## An upgrade in flight

Two halves of the members that close separately [need not agree on the last blocks](../../../docs/internals/membership.md#changes-of-membership). If one of those installs a version that changes a route,
the copies have no last version in common, and each sends on its own route. A model-run test of a deployment doubled a lot in that way, with a partition that began during the last approval.

**The protection is in the client.** A copy that has a message has every version from before it. The SDK therefore compares the channels that the later versions declare for the verdict.
Unless one company signs all of them, it applies that verdict to no closed copy, until a version keeps the goods. A copy that lacks the upgrade sends as before, so the goods arrive once.
The pending approvals would not do: all of them can be in flight, and the copy that lacks the upgrade then sees none.

It also stops a verdict if all copies have the upgrade, which no copy can tell, unless [all versions send the same](comment-upgrade-strands-split-return.md). In a shared source, each batch of verdicts takes one more round trip.
A first version saved that if the cached contract had a signer of all its channels. A model-written review showed that a running client then missed an upgrade that adds a channel (`TestClientWithOutdatedCacheChecksTheRouteOfAVerdict`).
`TestClosedCopyAppliesNoVerdictWhoseRouteAnUpgradeHasChanged` shows the protection.

**What remains.** Executors do not enforce it, so a relay of v0.3.0 or a modified client still doubles the goods (`TestKnownBugUpgradeInFlightAtSeparateClosuresSendsGoodsTwice`). So can this client if the closure commits between its check and its delivery,
or if the upgrade in flight adds or deletes the channel that decides whether one company signs all. The same rule in the executors would be a fix, and is not built.

**Format 3** is not affected, since its closed collections apply no verdict.

**Tests.** `TestVersionsOfClosedCopiesSendGoodsOnOneChannel`, `TestVerdictOfFollowUpSendsOnlyOnItsChannel`.

**Fixed in format 5** by [one rule for closures](../../transfers.md#one-rule-for-closures), which replaced the checks in the client.
