# A contract's test encoded strings differently from the ledger

**Found by** a model-run test of the contract test runner.

**How it showed.** An argument with U+007F failed as invalid JSON, and `<` beside a non-ASCII letter took six bytes.

**Cause.** The runner left strings to Starlark's encoder.

**Fix.** It calls the ledger's own function.

**Cost.** None.

**Tests.** `TestCallsEndAsOnALedger`.
