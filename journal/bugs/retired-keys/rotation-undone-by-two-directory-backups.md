# Two copies of a company directory yielded the shares of a rotated key

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A copy from before the bundling and a copy from after a rotation yielded 3 of 3 shares of the new key.
v0.1.0 did not have the bug.

**Cause.** The [fix for lost updates](../directory-state/lost-update.md) encrypted the issued shares to the release shares, which the early
copy has and which no rotation changes.

**Fix.** They are encrypted, with the existing HPKE code, to an update key of each executor. `company bundle` generates it and
stores only the public key. A resharing replaces it with one that the executor generates and that is independent of the
release shares, so that a former holder of the release secret gains nothing either.

**Second fix.** For a cluster that v0.1.0 bundled, the directory still used the release shares. Each update of such an executor now
has a new update secret, stored encrypted to the previous one, so the directory need not know which update was applied. The first
update's shares are not stored at all: before it, the executor has no secret that the directory can encrypt to and that the early
copy is sure to lack. If that update is lost, `company recover` withdraws its rotations after it has checked that no orderer has
their approvals. A new collection has no such way out, so `accept` refuses one before the first update. `dev up` generates update keys.

**Cost.** One more secret in an executor's `config.json`. Until the next resharing of such a cluster, a kept copy of an executor's
update and a later directory together yield that executor's later shares. The second fix let lost updates
[lose keys](../directory-state/lost-first-update-loses-keys.md) again.

**Tests.** `TestDirectoryCopyDecryptsNoRotatedKey`, `TestDirectoryCopyDecryptsNoRotatedKeyWithoutUpdateKeys`,
`TestRotationInLostFirstUpdateIsWithdrawn`, `TestNewCollectionNeedsUpdateKeys`, `TestReshareGivesEveryExecutorAnUpdateKey`.
