# A restored closed source refunded a follow-up that had arrived

**Found by** a model-run test of a deployment.

**How it showed.** A closed copy passed a rejected lot to a second destination, which accepted it. After a restore, the copy sent that follow-up again, and its signer left the second destination. The source refunded the lot, and sent it to a third.

**Cause.** The restore lost the follow-up's attestation marker. Executors allow for that only in a message from before the restart, and the repeated follow-up has a later position.

**Fix, in the client.** A departure counts only in a rejection that declares its markers, which clients of v0.3.0 never do. The SDK declares none for a follow-up if a restart precedes the departure, and exports no such refund. The message stays open.

**What remains.** Executors still grant that refund to a modified client of the copy's owner. The same condition in `findNonattestingSigners` and `setRefundPosition` would be a fix, and is not built.

**Cost.** After a restore, a departure refunds no follow-up, even one that was never sent before.

**Tests.** `TestClientRefundsNoFollowUpOfRestoredCopy`, `TestKnownBugModifiedClientRefundsFollowUpOfRestoredCopy`.

**Fixed in format 5** by [one rule for closures](../../transfers.md#one-rule-for-closures), which replaced the checks in the client.
