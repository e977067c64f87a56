# A foreign store of v0.1.0 was converted before it was refused

**Found by** an independent model-run test.

**How it showed.** A node refused the store of another shard, but v0.1.0 could no longer open it. The regression test also
showed that the store of another consortium was converted and accepted.

**Cause.** The origin was checked only after the conversion, and only for collections that the node has.

**Fix.** A store of format 1 is first opened for reading, and its blocks are checked. It is also refused if it has only other
collections.

**Cost.** The first start reads Pebble's write-ahead log twice.

**Second fix.** Another shard's store without any reply differs only in its imported records, and was still converted first.
The check now also refuses a genesis root that the descriptor commits to for other shards only.

**Tests.** `TestForeignStoreOfFormat1IsRefusedUnchanged`, and `TestImportedRecordsOfAnotherShardAreRefusedUnchanged`, which fails
without the second fix.
