# An operator certificate could not be revoked

**Found by.** A model-written review.

**How it showed.** On real processes, a copy of an operator host's files still read every orderer's status after new files were issued
and all nodes were updated.

**Cause.** A node checked only the issuer and, if it had a clock, the validity period.

**Fix.** Operator certificates have a generation, like those of nodes. `cordon operator revoke` raises it, and updates carry it in the
company's manifest, so an old copy of the directory cannot undo it and `company recover` restores it. It needs a command of its own, because
revoking at each `operator issue` would cut off the hosts of the other tiers.

**Cost.** A revocation covers all of the company's operator hosts. Partners see the number of revocations.

**Tests.** `TestOperatorListenerRefusesRevokedCertificate`, `TestRevocationOfOperatorsReachesNodesAndIsPermanent`.
