# A repeated `collection accept` skips the format change

**Found by** an independent model-run test of the operator's tools.

**How it shows.** The `accept` of a collection that v0.1.0 signed is killed after it has saved the state. The repetition says that every
collection is accepted, and the updates succeed, but the collection admits no transaction.

**Cause.** Without a pending collection, `Accept` returned before `upgradeAccepted`.

**Fix.** The repetition writes any unwritten key message, and performs the format change of each accepted collection that no update has yet.
That missed an operator who wrote updates before the repetition, since the directory could not tell the collection from one that ran under
v0.1.0, which `accept` must not change. `Accept` therefore marks the collection in the state that it saves first, and a repetition changes the
format of each marked one and asks for another update.

**Cost.** An optional field in `company.json`. `company recover` drops it, and then `collection upgrade` and `accept-keys` perform the change.

**Tests.** `TestRepeatedAcceptChangesFormat` and `TestRepeatedAcceptAfterUpdateChangesFormat` fail without the fix.
`TestRepeatedAcceptKeepsFormatOfRunningCollection` covers an unmarked collection.

**Still open.** `adoptCollections` rebuilds each collection's state without `WasAcceptedInEarlierFormat`. After a killed `accept`, an update and
a recovery, the repetition therefore omits the format change. `TestKnownBugRepeatedAcceptAfterRecoveryOmitsFormatChange` shows that, and
asserts that both members approve the change after `collection upgrade` and `accept-keys`. No fix was attempted.
