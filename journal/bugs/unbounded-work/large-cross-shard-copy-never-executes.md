# A cross-shard copy of 256 KiB did not execute under load

**Found by** a model-written review of the journal and the manual of v0.1.0.

**Symptom.** It ended `unknown (result_too_large)` after 12 retries.

**Cause.** The write budget of a cross section was only divided equally, which left too little beyond 31 transactions.

**Fix.** In format 2 a retry gets a share of a further 4 MiB, and one client's retry in each block gets room for the largest
transaction. It needed no further change.

**Cost.** Such a copy takes at least one retry.

**Test.** `TestRetryOfLargeWriteAppliesInBusyCrossSection` copies such a value to 8 keys beside 100 other transactions.
