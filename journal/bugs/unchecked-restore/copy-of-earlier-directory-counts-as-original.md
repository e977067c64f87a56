# A backup of a company directory of v0.3.0 counted as the original

**Found by** a model's reading of the code, and reproduced in a test of the directory.

**Symptom.** After one update from such a backup, a restore suspended no client, although the backup may lack a revocation.

**Cause.** The first update wrote the missing identity file. Nothing tells a directory of v0.3.0 from a backup of it, and a revocation raises no revision.

**Fix.** Only `cordon company resume-clients`, by which the operator confirms the revocations, writes that file in such a directory.

**Cost.** The first restore of an upgraded company suspends its clients, unless the operator has run that command before.

**Test.** `TestDirectoryWithoutIdentityCountsAsCopyUntilConfirmed`.
