# Contract arguments with invalid Unicode were altered

**Found by** an independent model-run test of the clients.

**Symptom.** Payments to two Latin-1 names credited one account, whose name had U+FFFD.

**Cause.** `encoding/json` and the contracts' decoder substitute U+FFFD without an error.

**Fix.** It came with format 2: `Call` rejects invalid UTF-8 and unpaired surrogates, and in format 2 so does the
decoder of contracts. `--json` now also rejects an `--idempotency-key` that is not UTF-8, which it printed altered.

**Cost.** Such calls are not sent.

**Test.** `TestCallRejectsInvalidUnicode`, `TestUnpairedSurrogateIsReplacedOnlyInFormat1`. The original script passes.
