# Purged values stayed in an SQLite mirror's file

**Found by** a model-run test of the connectors.

**How it showed.** Of 5,000 purged values, 11 or 12 remained in the file, although their rows were gone.

**Cause.** `secure_delete` zeroes a deleted cell, but not the copies that rebalancing has left in the free space of other pages.

**Fix.** The transaction of a purge records a pending erasure, which a `VACUUM` and a checkpoint complete, also after a kill. The first start on the tables of v0.3.0 records one too. `secure_delete` is no longer needed.

**Cost.** A purge rewrites the whole file, which needs space for two more copies. Under continuous purges, that takes up to half of the mirror's time.

**Test.** `TestMirrorErasesEveryCopy/rebalanced_pages`, which found 11 values without the fix.
