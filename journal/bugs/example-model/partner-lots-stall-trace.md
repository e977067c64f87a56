# One partner's event with many lots stalled the trace of a recalled pack

**Found by** a model-run test of the example.

**How it showed.** An event that stated 20,000 lots for the pack kept the trace from printing anything within 60 s.

**Cause.** Each lot cost two sequential round trips, for its events and for its status.

**Fix.** The lots and containers of an identifier are looked up concurrently, as raw materials are, and the statuses are read 256 at a time.

**Cost.** None. Containers that are nested in each other are still followed one at a time.

**Test.** `TestStatedLotsAreLookedUpConcurrently`.
