# A contract's test passed a rejection that no ledger makes

**Found by** a model-run comparison of contract tests with a ledger.

**How it showed.** `t.expect_rejection` passed for a handler that wrote 3 MB. On a ledger, that message stayed open.

**Cause.** The test took every failure for a rejection, but a ledger refuses the whole delivery for a failure outside the call.

**Fix.** A handler's test fails if its keys or sizes break a limit of the transaction, and says that the message stays open.

**Cost.** None known.

**Test.** `TestCallsEndAsOnALedger`.
