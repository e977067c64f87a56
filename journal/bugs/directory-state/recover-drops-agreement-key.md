# A restored directory could not finish an accepted agreement

**Found by** an independent model-run test of the operator's tools, after [an earlier fix](lost-directory-after-sign-strands-partner.md).

**How it showed.** `sign` could not decrypt the partner's proposal after a seat move or an `accept-keys` since the backup.

**Cause.** `recover` dropped the backup's message key after any later approval, also one without a key. And `accept-keys` replaces that key.

**Fix.** `recover` counts only key rotations, and tells an operator whose backup is ahead of the orderers that it needs no recovery.
A backup from before `accept-keys` must not decrypt later messages, or it would yield every later rotated key. In that case, and if the
partner has overwritten its proposal, the members [abandon the collection](../readiness/abandoned-collection-blocks-readiness.md), and agree on another.

**Cost.** The successor needs another name.

**Test.** `TestBackupFinishesAgreementAfterUpdateWithoutKeys`. The script's seat move passes. Its `accept-keys` passes with the
agreement on a successor added; both now also write to the collection.
