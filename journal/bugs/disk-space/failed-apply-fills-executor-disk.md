# A failed `node apply` filled an executor's disk

**Found by.** An independent model-run test of resource limits.

**How it showed.** Imported records that did not fit stayed in the data directory, and the executor stopped and did not
start again.

**Cause.** `apply` checked no free space, and kept its partial copy. The staged copy of format 2 already removed that
copy, so the reproducer passed, but the disk was still full for a moment.

**Fix.** `apply` requires room for the records and 128 MiB before it copies. After a failure it also removes the copies of
the update's other new collections.

**Cost.** An update that would just fit is refused.

**Tests.** `TestUpdateNeedsItsImportedRecordsAndRoomForThem`.
