# A backup has an empty Pebble manifest

**Found by** one CI run of `TestOperationsDisasterRecovery`: `node restore` failed with `malformed manifest file`, after `backup verify` had passed.

**Cause.** Pebble 2.1.7's `Checkpoint` copies as many bytes of the manifest as this process's writer has written. `Open` creates that writer only by flushing a replayed log.
A kill between that flush and the creation of the next log leaves no log to replay. The next process then has no writer until its first flush, and each checkpoint silently gets a manifest of 0 bytes.
It affects both tiers, the ZIP files of v0.2.0, and the copies that a repair keeps.

**Wrong guesses.** A file reused by name and size, and a manifest copied during a rotation: the manifest is a fresh copy, made under Pebble's lock. Two clean restarts did not reproduce it either, since Pebble also flushes an empty log.

**Fix.** `WriteBackup` copies the inherited manifest, which nothing appends to. Forcing a flush would also work, but writes to a store that may be damaged or full.

**The kind of fault.** Hashes proved only that a backup equals the copy, and nothing proved the copy. `WriteBackup` now opens each copy read-only, so a bad one fails the command and leaves the previous backup.
`backup verify` opens it from the chunks, without disk space. Neither parses the `.cordon` files, which are hard links and have a scrubber on the node.

**Tests.** `TestBackupAfterKilledOpenHasEveryEntry` takes the directory before each file creation of `Open`, and fails with CI's error without the fix. `TestCheckBackupFindsEmptyOrMissingFile` covers the verification.

An independent model-written review read the fix. A flush between the checkpoint and the copy starts another manifest, so it can at worst fail the backup.
