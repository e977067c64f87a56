# A repair needed disk space for the value log twice

- **Found by:** an independent model-run test of the operator's tools. No release had the bug.
- **Symptom:** With a damaged first segment and a disk that was 60% full, an executor ran out of space at every start.
- **Cause:** It deleted its salvaged segments only once it had the whole history again.
- **Fix:** It deletes each one as soon as it has fetched and synced that segment's blocks.
- **Cost:** The recovering executor reads all of its salvage once. The kept copy of the damaged store still has links to the
  segments, so on such a disk the operator must delete that copy (`TestKnownBugCopyOfCorruptStoreKeepsSpaceOfSalvage`
  shows the link, and fills no disk).
- **Test:** `TestSalvageShrinksWhileItsBlocksAreFetched`. The original script, which deletes that copy, passes.
