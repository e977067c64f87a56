# After a site restore, a revoked client read and wrote again

**Found by** a model-run test of the documented limits.

**How it showed.** The client had been revoked after the last backup of both the stores and the company directory.

**Cause.** Every record of the revocation was lost, and the restored nodes served clients before the step that repeats revocations.

**Fix.** The directory has an identity file, as an orderer's store does. If it is a copy and no orderer survives, the restore suspends every earlier profile until `cordon company resume-clients`.
An update from a directory that knows nothing of the suspension does not lift it.

**Rejected.** Suspending after every restore would stop applications although the directory has each revocation.

**Cost.** A directory that was reverted in place, as by a file system snapshot, is not detected. One of v0.3.0 counts as a copy until [the operator confirms it](copy-of-earlier-directory-counts-as-original.md). The reproducer was ported, to take the new step.

**Tests.** `TestRestoreFromCopiedDirectorySuspendsEarlierClients`, `TestSuspensionRejectsEarlierCertificatesUntilItIsLifted`.
