# A kill between the two renames of a quarantine abandoned the prepared store

- **Found by:** an independent model-run test of the [reuse of kept segments](../disk-space/kept-store-fills-orderer-disk.md).
- **Symptom:** The next start used an empty store without the salvage, and filled a disk that was 65% full. A linked data directory had no target.
- **Cause:** The complete successor had the name of an incomplete one, so no start could install it.
- **Fix:** It is named `DATA.successor` before the old store moves. A start installs it if `DATA` is absent, and otherwise deletes it,
  because its votes would become stale.
- **Cost:** One rename and one sync per quarantine.
- **Test:** `TestStartInstallsSuccessorOnlyIfCompleteAndDataDirectoryIsAbsent`. The original scripts pass, with the kill aimed at the second rename of `DATA`.
