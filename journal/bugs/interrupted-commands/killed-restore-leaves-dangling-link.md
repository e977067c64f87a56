# A killed `node restore` deletes the target of a linked data directory

**Found by** an independent model-run test of the operator's tools.

**How it shows.** After a kill during the extraction, the repetition and the node both fail on the dangling link.

**Cause.** `fillEmptyDirectory` removed the empty target before the extraction.

**Fix.** It checks that the target is empty, and replaces it with one `rename`.

**Elsewhere.** In a mount point, a repetition after a kill during the final renames asked for an empty directory. It now completes the
store and says to start the node. It still exits with an error, since it cannot tell which backup that store is from.
That is no bug: success would claim that the named backup is installed, and a restore into any other complete store fails too.

**Cost.** None.

**Tests.** `TestRestoreKeepsDataDirectoryDuringExtraction` and `TestRepeatedRestoreFinishesInstallationInMountPoint` fail without the fix.
