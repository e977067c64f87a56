# A killed command left a hidden temporary file

**Found by** an independent model-run test.

**How it showed.** Killed `node backup`, export and receipt commands left hidden files, with an executor's plaintext for a
backup. A repetition did not remove them.

**Cause.** Each write used a new random name, and only its own process removed that file.

**Fix.** A writer locks its temporary file `.NAME.cordon-*`, and first removes the unlocked ones of the same output path.

**Cost.** Each such write lists its directory.

**Second fix.** With dated backup names, no path was ever written again. On Linux the incomplete file now has no name (`O_TMPFILE`), and is linked
after its sync. That costs a second sync, for the link count. A replacement has the hidden name only between the link and the rename, when it is complete.
Elsewhere, each write removes all unlocked temporary files of its directory, so the last one stays until the next write.

**Tests.** `TestIncompleteFileHasNoName`, `TestAnyOutputRemovesTemporaryFileOfKilledProcess`, `TestConcurrentWriterKeepsItsTemporaryFile`.
