# v0.1.0 could commit the format change as a plain key rotation

**Found by** an independent model-run test of the upgrade. No release had the bug.

**How it showed.** After `collection upgrade`, a routine update with v0.1.0 gave the old orderers the approval. They committed it and
kept writing format 1. After the upgrade the collection admitted nothing, and its log failed the audit for good.

**Cause.** The approval differed from a key rotation only in a field that v0.1.0 ignores.

**Fix.** A change with a format version is signed under its own domain, so every part of v0.1.0 finds the approval invalid.

**Cost.** Between the approval and the stop of its nodes, a company cannot update or replace a node. The upgrade page says so.

**Test.** `TestOnlyChangesOfFormat1HaveItsSignedMessage` fails without the fix, and the reproducer passes.
