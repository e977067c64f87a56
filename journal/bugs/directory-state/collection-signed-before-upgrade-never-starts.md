# A collection that was signed before the upgrade admitted no transaction

**Found by.** An independent model-run test of the upgrade.

**How it showed.** Two companies signed with v0.1.0, upgraded, and accepted. Every command succeeded, but every
transaction ended with `not_ready`.

**Cause.** The descriptor had format 1, and `collection upgrade` had covered only the collections that were accepted at
the time.

**Fix.** `accept` starts the format change at the first member and approves it at the others. If the key message is
missing, it fails and names the remaining step. The message key stays until the change is approved. Members that sign
with different versions still sign different descriptors, which none accepts, and must rename the collection.

**Cost.** A company keeps its message key until it has approved every format change that another member starts.

**Tests.** `TestAcceptChangesFormatOfCollectionSignedInFormat1`.
