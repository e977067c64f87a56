# A repeated `collection accept` skips the format change

**Found by** an independent model-run test of the operator's tools.

**How it shows.** The `accept` of a collection that v0.1.0 signed is killed after it has saved the state. The repetition says that every
collection is accepted, and the updates succeed, but the collection admits no transaction.

**Cause.** Without a pending collection, `Accept` returned before `upgradeAccepted`.

**Fix.** The repetition writes any unwritten key message, and performs the format change of each accepted collection that no update has yet.
After an update, `collection upgrade` and `accept-keys` perform it, since a repeated `accept` must not change a running collection.

**Still open.** An operator who writes updates before the repetition therefore needs those two commands
(`TestKnownBugRepeatedAcceptAfterUpdateOmitsFormatChange`). The directory then cannot tell that collection from one that ran under v0.1.0.

**Cost.** None.

**Tests.** `TestRepeatedAcceptChangesFormat` fails without the fix.
