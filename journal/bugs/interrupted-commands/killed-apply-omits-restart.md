# A repeated `node apply` does not ask for the restart

**Found by** an independent model-run test of the operator's tools.

**How it shows.** An `apply` that changes the node's own address is killed after it has rewritten the configuration. Every repetition times out.

**Cause.** The repetition compared the new configuration with itself, and so requested a reload, which the node refuses.
It lost the result of `retiresInnerCertificates` in the same way.

**Fix.** `pending-reload.json` has both results before the configuration is rewritten.

**Cost.** A repetition also asks for the restart if the node has been restarted since.

**Tests.** `TestOperationsRepeatedApplyRequestsRestart` and `TestOperationsRepeatedApplyDoesNotAwaitRetiredFilters` fail without the fix.
The second edits an update to retire those certificates, and runs `node apply`, whose code `dev up` shares.
