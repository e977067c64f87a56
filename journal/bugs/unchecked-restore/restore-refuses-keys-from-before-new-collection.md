# A site whose key backups predated a collection could not be restored as documented

**Found by** a model-run test of the operator's tools.

**How it showed.** A site was lost between the update with a new collection and the next backup of its keys. `node apply` refused the restore's update, and offered only `--after-loss`, with which a restored orderer could vote twice.

**Cause.** `apply` let only a node with an empty data directory skip a collection's first update, and `node restore` had just filled that directory.

**Fix.** `company restore` marks the update of each node whose configuration comes from a key backup. Such a node recovers in the skipped collections, even with `--after-loss`.

**Rejected.** The same rule for every node of a restore. Survivors that never had the collection would needlessly recover in it too, and their executors would go without its imported records.

**Test.** `TestNodeWithEarlierKeyBackupRecoversInLaterCollection`.
