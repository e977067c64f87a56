# A contract's test lost writes when its calls named different collections

**Found by** a model-run test of the contract test runner, after the [fix of its own records](contract-test-hides-own-records.md).

**How it showed.** A pack that was received once was sold twice, if only some calls passed `collection`.

**Cause.** Each name kept a copy of the records. A call that returned to an earlier name overwrote the later writes with that copy.

**Fix.** Every name that a call has used stays bound to the one set of records, as all calls shared one in v0.3.0.

**Cost.** None.

**Test.** `TestCallsEndAsOnALedger`.
