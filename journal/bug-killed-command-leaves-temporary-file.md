# A killed command left a hidden temporary file

**Found by** an independent model-run test.

**How it showed.** Killed `node backup`, export and receipt commands left hidden files, with an executor's plaintext for a
backup. A repetition did not remove them.

**Cause.** Each write used a new random name, and only its own process removed that file.

**Fix.** A writer locks its temporary file `.NAME.cordon-*`, and first removes the unlocked ones of the same output path.

**Cost.** Each such write lists its directory.

**Still open.** The file stays until that path is written again (`TestKnownBugTemporaryFileOfKilledProcessOutlastsOtherOutputs`), and on a
file system without locks.

**Tests.** `TestRepetitionRemovesTemporaryFileOfKilledProcess`, `TestConcurrentWriterKeepsItsTemporaryFile`.
