# Slow readers made the gateway answer 504 for transactions of other collections

**Found by** an independent model-run test of the gateway.

**Symptom.** While five callers read 51 MiB of `/values` each, a transaction with a result of 256 KiB applied, and got
504 on every attempt.

**Cause.** All routes and collections shared one budget for responses.

**Fix.** When that budget is exhausted, a response uses a reserve of its collection: one for `/values`, and one for
transactions and `/outcome`. Each holds 16 MiB, or one larger response.

**Cost.** The bound on memory grows with the number of collections. Slow readers can still exhaust the reserve of their
own collection and route (`TestKnownBugSlowReadersFailTransactionOfSameCollection`).

**Test.** `TestSlowReadersBlockNoOtherCollectionOrRoute`. `TestLargeResultsAreBounded` now exhausts the reserve too.
