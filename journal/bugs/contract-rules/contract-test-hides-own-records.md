# In a test, the contract's own collection had two sets of records

**Found by** a model-run comparison of contract tests with a ledger.

**How it showed.** A call in `all` did not see a record that the test had put with `collection = "all"`.

**Cause.** A call maps its own collection's name to the empty one, and `t.put` and `t.get` did not.

**Fix.** The fixture keeps each record of the last call's collection under both names.

**Cost.** None known.

**Test.** `TestCallsEndAsOnALedger`.
