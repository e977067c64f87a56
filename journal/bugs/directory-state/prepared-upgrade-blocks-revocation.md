# No client could be revoked while an upgrade was prepared

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After `collection upgrade`, v0.1.0 refused the company directory and the new program's revocation file, and the new
program could not submit to the running nodes.

**Cause.** The file had only the fields that [hide the collections' names](../leaks/revocation-file-names-collections.md).

**Fix.** `client revoke --before-upgrade` writes the file of v0.1.0. It cannot be the default, because that file names the collections, and
the directory does not know which program the nodes run.

**Cost.** One flag.

**Test.** `TestRevocationBeforeUpgradeHasOnlyFieldsOfFormat1`. The script passes with the flag added.
