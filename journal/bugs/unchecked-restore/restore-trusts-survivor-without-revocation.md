# A restore served a revoked client if the only surviving orderer had missed the revocation

**Found by** a model-run test of restores, after the [first fix](restore-readmits-revoked-client.md).

**How it showed.** One orderer was stopped during a revocation. The site was then lost, except for that orderer's disk, and restored from an older copy of the company directory. The revoked profile read and wrote.

**Cause.** The restore skipped the suspension of earlier profiles if any orderer survived. A revocation does not reach every orderer.

**Fix.** A restore from a copy of the directory always suspends the earlier profiles. The exception is deleted.

**Rejected.** Counting survivors: even those that know a revocation pass it on only after a restored cluster has begun to serve clients.

**Cost.** After such a restore, applications wait for `cordon company resume-clients` and one more update, also if most orderers survived.

**Test.** `TestRestoreFromCopiedDirectorySuspendsClientsDespiteSurvivingOrderer`.
