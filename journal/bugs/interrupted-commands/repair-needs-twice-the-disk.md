# A repair needed disk space for the value log twice

- **Found by:** an independent model-run test of the operator's tools. No release had the bug.
- **Symptom:** With a damaged first segment and a disk that was 60% full, an executor ran out of space at every start.
- **Cause:** It deleted its salvaged segments only once it had the whole history again.
- **Fix:** It deletes each one as soon as it has fetched and synced that segment's blocks.
- **Second fix:** The kept copy of the damaged store still had hard links to the segments. Before each start, the daemon deletes
  those and the copy's index, if the free space is below twice the copy's size.
- **Cost:** The recovering executor reads all of its salvage once. On such a disk the kept copy is incomplete.
- **Tests:** `TestSalvageShrinksWhileItsBlocksAreFetched`, and `TestCopyOfCorruptStoreKeepsNoSpaceOfSalvage`, which simulates
  the lack of space. The original script, which deletes that copy, passes.
