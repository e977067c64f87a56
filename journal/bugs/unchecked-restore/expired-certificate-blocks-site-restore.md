# A site could not be restored once a certificate in its key backups had expired

**Found by** a model-run test of restores.

**How it showed.** `cordon company restore` refused an orderer's `.keys` file, and no other command decrypts one.

**Cause.** The command authenticated the file with the check that a starting node makes, which includes the validity period.

**Fix.** It verifies only the issuer, the name and the key. The restore replaces every certificate anyway.

**Cost.** None.

**Test.** `TestRestoreAcceptsAnExpiredCertificateInAKeyBackup`.
