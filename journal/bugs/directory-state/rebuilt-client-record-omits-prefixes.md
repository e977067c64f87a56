# A rebuilt record showed a limited client as unlimited

**Found by** a model-run test of upgrades.

**How it showed.** After `client reissue` or `revoke --profile` had rebuilt a lost record, `cordon client list` showed no prefixes, no users and only the first role. The profile itself kept its limits.

**Cause.** The record was built from the credential's fields, without its permissions.

**Fix.** `DescribePermissions` reads them back, and both ways to a record set them with one function.

**Test.** `TestRebuiltRecordHasPermissions`.
