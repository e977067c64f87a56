# A restored closed source sent the same goods under another nonce

**Found by** a model-run test of a deployment.

**How it showed.** A handler collected two rejected lots in a record, and sent one pallet. After a restore, the verdicts were applied again in the other order, and the destination had two pallets.
A handler that chose its channel by the time put one lot into two collections. Every company was honest.

**Cause.** A follow-up's nonce covers its channel, its name and the settled message, and a handler that reads can change each of those. Executors allow such reads if one company signs all channels,
since its copy has every message. A restore gives that copy two histories.

**Fix, in the client.** Before it applies a verdict to a restarted closed copy, the SDK runs the handler without records, under the installed version and under the last one before each restart.
It proceeds if one of the two is certain to send nothing, or both send the same channels, names and data without reading. Otherwise the message stays open with `ErrFollowUpInDoubt`, until a version keeps the goods.

| Other design | Why not |
|---|---|
| Refuse every verdict that declares a message | A handler that reads nothing repeats the same nonce, and its goods would be stranded |
| Check only the installed version | The owner could replace a reading handler by one that sends each lot alone, beside the lost pallet |

**What remains.** Executors do not enforce it, so a relay of v0.3.0 or a modified client still doubles the goods. So can this client if the restore has lost a version that sent other messages.
If the restore itself closes the collection, the lost messages had ordinary nonces, and only the comparison of both ends that the manual requires finds them.
A fix needs the rule in the executors, and a record of the lost runs, which only the destinations have.

**Cost.** A restored copy sends no goods through a handler that reads, even those that it never sent. The verdict of a follow-up in a shared source, and every verdict in a restored private one, takes one more round trip for each batch.

**Tests.** `TestRestoredClosedCopyRepeatsOnlyTheSameFollowUps` gives the client a snapshot with a restart, since the simulator restores no company. Both scripts of the finder passed on real processes, in one run each.
`TestKnownBugModifiedClientSendsGoodsOfRestoredCopyTwice` shows what remains.

**Fixed in format 5** by [one rule for closures](../../transfers.md#one-rule-for-closures), which replaced the checks in the client.
