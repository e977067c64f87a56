# `cordon backup export` wrote records that the backup knew as purged

**Found by** a model-run test of restores.

**How it showed.** A record was purged between the backups of two shards, and the export had its value.

**Cause.** The export read the common position of the backups directly, without the purge markers that a query checks.

**Fix.** It omits each key that its own backup has purged after that position.

**Cost.** One lookup per key, in a shard with such a purge.

**Test.** `TestOfflineScanOmitsRecordsThatWerePurgedLater`.
