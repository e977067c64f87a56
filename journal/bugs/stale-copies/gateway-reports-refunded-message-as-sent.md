# A running gateway reported a refunded message as sent

**Found by** a model-run test of a deployment.

**How it showed.** A member that is no signer repeated a shipment after the source had removed the signer and refunded the lot. Its gateway answered 200 with `sent`, and a new one 409 with `rejected`.

**Cause.** The client looked for removed signers in its cached list of contracts. A removal installs no version, so nothing refreshed that list.

**Fix.** `DeliverMessage` reads the list again before it reports `sent`. A relay already follows it.

**Cost.** In a shared collection of format 4, a shipment by a member that cannot deliver it takes one more round trip, which concurrent shipments share.

**Test.** `TestLongRunningClientReportsRefundAfterRemoval`.
