# An audit through a height asked only one orderer

**Found by** a model-run test of the operator's tools.

**How it showed.** With three of four orderers down, `cordon audit --height 5` had no finding.

**Cause.** The audit asks the next orderer only when the current one has no more blocks, and it stopped at the height.

**Fix.** Every audit compares its last header with that of each orderer of the seat.

**Cost.** One more page from each orderer.

**Test.** `TestAuditThroughAHeightAsksEveryOrderer`.
