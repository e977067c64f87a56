# A directory that was lost after `sign` stranded the partner

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two companies accepted a collection, and one then restored its directory from the backup of its last update. Every
new agreement was refused, so the partner kept a collection that could not start, and its orderers were never ready.

**Cause.** The restored directory drew another secret and delegation key, and so built another descriptor. `recover` also replaced
the key that decrypts the partner's messages.

**Fix.** `propose` also writes its offers as a message to its own company, and reuses them. `recover` keeps the backup's message key
for agreements until the next `accept`, unless the nodes have a collection or approval that the backup lacks.

**Failed attempt.** The first version passed its Go test, which did not run `recover`, and failed the reproducer. Deriving the secret
from the message key would need no file, but a backup alone would then reveal the collection's key.

An independent model-run test broke the second version twice: the next `propose` overwrote the file, and one routine update since
the backup made `recover` drop the key. The file is now named after its message key.

**Cost.** The backup and the company's own proposal file together reveal that key, as a partner's backup and file already do.

If the exchange files are lost too, the collection [stays unstarted](../readiness/abandoned-collection-blocks-readiness.md).

**Test.** `TestRestoredDirectoryFinishesAgreementThatPartnerAccepted` and `TestOlderBackupFinishesAgreementAfterAnotherProposal`.
