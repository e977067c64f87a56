# `contract call` did not print the result's JSON

**Found by** an independent model-run test of the clients.

**Symptom.** The result `"released"` was printed with a second layer of quotes.

**Cause.** A call's result was quoted like a record.

**Fix.** `contract call` and `tx` print it as JSON, with unprintable characters escaped. `cordon outcome` does not have
the operations, so it still quotes every value that is not plain text, as documented.

**Cost.** A script that removed the second layer must stop doing so.

**Test.** `TestCallResultIsPrintedAsJSON`. The original script passes.
