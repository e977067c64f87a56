# A retry discovered a key that its profile may not write

**Found by** a model's review of the discovery, and reproduced in the simulator.

**How it showed.** A profile with prefixes took the last lot that it may write. Its retry discovered the next lot, and ended as `unknown` with `unauthorized` instead of with the receipt.
A first attempt ended likewise if a hint had made it assume that a recall is absent, and so use the recalled lot's key.

**Cause.** Nodes check the listed keys before the outcome record, and the client took that denial as the call's.

**Fix.** After a denial of the first attempt, the client sends the static form. That gets the earlier receipt, or a miss, after which the discovery reads every record.

**Cost.** A call that really lacks the right takes three submissions.

**Tests.** `TestRetryReturnsItsReceiptAlthoughTheNextKeyIsDenied` and `TestOutdatedHintCausesNoDenial`.
