# A data directory with a read-only parent could be neither repaired nor restored

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** `DATA` was a link to a directory whose parent belonged to root. After damage the node exited at every start, and
`node restore` failed.

**Cause.** Both renamed the directory, unless it was a mount point.

**Fix.** They also replace the store entry by entry if the parent is not writable.

**Cost.** The damaged store is then kept inside the data directory.

**Test.** `TestCorruptStoreStaysInsideDirectoryWithReadOnlyParent`.
