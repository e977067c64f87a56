# An abandoned collection made a partner refuse the keys of healthy collections

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Only one member had accepted a collection. After its `collection upgrade` or `rotate-keys --all`, a partner's `accept-keys`
approved nothing, so another shared collection stayed halted or kept its old key. `dev up` failed at every attempt.

**Cause.** `AcceptKeys` returned at the first collection that it lacked, and `dev up` required the format change of every collection.

**Fix.** `AcceptKeys` skips such a key with a warning. `dev up` ignores a collection that a member's nodes lack. The sender still rotates an
abandoned collection's key, since that collection may yet start. Two siblings: `propose` now saves a file whose only change is `abandoned`, and
an abandoned collection of format 1 no longer prevents the replacement of the message key.

**Cost.** A member that accepts the collection after the message needs another `rotate-keys` from the sender.

**Tests.** `TestKeyOfAbandonedCollectionDoesNotBlockOtherKeysOfMessage`, `TestAbandonedCollectionOfFormat1DoesNotRetainMessageKey`. Both original
scripts pass. Two scripts for `dev up`, which need the program of v0.1.0, failed before and pass.
`TestAbandonedCollectionDoesNotBlockFormatChange` runs the format change of `dev up` on the fixture of v0.1.0. Two of its three cases fail with
that part of the fix reverted; the third concerns `AcceptKeys`.
