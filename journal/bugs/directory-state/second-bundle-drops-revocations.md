# `bundle --reuse-keys` dropped revoked certificates and the recovery time

**Found by** an independent model-run test of the operator's tools, by reading.

**How it showed.** In a unit test, an orderer's new configuration lacked a revoked certificate that the directory had no record of, as after
a recovery. An executor's lacked its recovery time, so that it would accept an update that omits a key epoch.

**Cause.** `rebuildConfig` did not copy those two fields.

**Fix.** It copies both, and the directory's revocations are added. There is no cost.

**Test.** `TestSecondBundleKeepsRevocationsAndRecoveryTime`.
