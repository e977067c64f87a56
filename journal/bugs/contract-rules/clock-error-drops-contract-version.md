# A clock error dropped a contract version that a retry needed

**Found by** a model-run test of format 4 with advanced clocks, before its release.

**Symptom.** A contract was at its limit of 100 versions, and one more approval was ordered while the clocks were over 48 hours ahead. The retry of a call that had applied under version 1 a minute earlier then ended as `not_sent` or `unknown`.

**Cause.** [The fix for quiet collections](quiet-collection-refuses-contract-upgrade.md) dropped the oldest version by timestamp. Its outcomes expire by log time and remained, but the SDK could no longer build their encoding.

**Fix.** Only the log time removes a version from the list. The timestamps decide only which versions count towards the limit, so a clock error can at most admit further ones.

**Cost.** A longer list.

**Test.** `TestClockErrorRemovesNoVersionFromTheList`.
