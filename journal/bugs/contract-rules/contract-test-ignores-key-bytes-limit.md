# A contract's test ignored the limit on the keys' total size

**Found by** a model-run comparison of contract tests with a ledger.

**How it showed.** A call with 2,000 keys of 300 bytes passed its test, and a ledger did not take it.

**Cause.** Only the transaction's parser applied that limit.

**Fix.** Both call `CheckTotalKeyBytes`.

**Cost.** None known.

**Test.** `TestCallsEndAsOnALedger`.
