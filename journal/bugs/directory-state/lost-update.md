# A lost update blocked a company's executors for good

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** The output of `company update` was deleted after a key rotation. The executors refused every later
update and every resharing.

**Cause.** The update had the only copy of the new shares.

**Fix.** The company directory keeps each executor's shares, encrypted to that executor's release share, and every later
update carries them. Skipping a new collection needs `node apply --after-loss`. That cannot be the default: an orderer
with an old `config.json` and a new disk looks the same as one that has never voted.

**Cost.** The directory and the executors' updates grow with each rotation until the next resharing. The directory
together with g+1 executors' configurations of the current generation yields the keys that were issued in that generation,
also later ones. Keys in an update that v0.1.0 wrote and that is lost stay lost.

Encrypting to the release share caused [another bug](../retired-keys/rotation-undone-by-two-directory-backups.md), whose fix changed the key.

**Tests.** `TestLaterUpdateHasKeysOfLostOne`, `TestUpdateWithNewCollectionIsSkippedOnlyAfterLoss`.
