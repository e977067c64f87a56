# No alert fired during an outage while clients wrote

**Found by** a model-run test of the monitoring.

**How it showed.** For 110 s no write got a receipt, and `CordonCollectionStalled` fired on no tier.

**Cause.** The rule required a constant height, but orderers and filters keep passing on blocks that nobody executes.

**Fix.** `cordon_collection_pending_work` is a checksum of what the oldest unanswered transactions need. The alert also fires while that is constant, as `cordon status` already reasoned.

**Cost.** Operators must issue their files again to get the rule.

**Test.** `TestAlertRules`, with unchanged pending work under a rising height.
