# A node whose data directory was a mount point never recovered from damage

**Found by** an independent model-run test of storage faults.

**Symptom.** After one file lost a byte, the node exited at every start. `node restore` refused such a directory too.

**Cause.** A quarantine and a restore renamed the data directory, and a repair made hard links beside it. A mount point allows neither.

**Fix.** In a mount point, the corrupt store is kept in a subdirectory. The new store is completed in another one, and the entries are
then moved in two steps, which the next start finishes after a crash. It costs nothing.

**Tests.** `TestCorruptStoreStaysInsideMountPoint` and `TestStartFinishesInterruptedReplacementInMountPoint`. They need no mount, so only
the case, which passes, covers the detection of a mount point.
