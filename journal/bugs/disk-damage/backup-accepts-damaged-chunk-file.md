# A damaged chunk file replaced its good copy in a backup

**Found by** a model-run test that changed bits in a stopped executor's files.

**Cause.** A backup verified the tables and the logs, but not the two files from which a repair salvages a genesis.

**Fix.** It verifies those too. At a running node, the failed backup starts their repair.

The same test saw two further kinds of accepted damage, which lose nothing. No read reaches a dropped bundle. Damage after the recorded end of the value log counts as a torn write,
but each backup records that end for the blocks that it reports, and a store with fewer blocks does not replace it.

**Tests.** `TestVerifyFilesFindsDamagedChunkFile` and `TestDamageThatVerifyFilesAcceptsLosesNoSyncedBlock`.
