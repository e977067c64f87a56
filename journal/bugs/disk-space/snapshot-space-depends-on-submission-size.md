# An emptied executor underestimated the space that it still needed

- **Symptom:** `TestSnapshotsOfSeveralCollectionsFitFreeSpace` and `TestUnderstatedStoreCostDoesNotOverfillDisk` failed when unscoped credentials became
  7 bytes shorter. One collection then wrote 162 KB before the other decided whether to fetch a snapshot.
- **Wrong guess:** The tests' free space did not fall during a transfer, so we blamed their disk model. Three corrections of it all failed too, and a condition in
  `buildUnscopedCredential` kept the earlier size, which hid the failure.
- **Cause:** The executor requires two bytes for each unit of missing cost, but subtracted the written *bytes* from that *cost*. Each written byte therefore
  lowered the requirement by two, and the free space by one. A running transfer seemed to make room for a snapshot, before its index had been written.
- **A second wrong guess:** That this was the only cause. The tests also updated their free space only when a message arrived, which was before the write.
- **Fix:** The check keeps the index's allowance for what running transfers have written. The tests' free space falls with each write, and their
  limit is the same. Either change alone leaves both tests failing. The condition is deleted.
- **Unchanged:** The reserve still shrinks by two bytes for each written one, since the index must be able to grow into that space.
