# Slow readers made the gateway's memory grow without a bound

**Found by** an independent model-run test of the gateway.

**Symptom.** 120 slow readers of a 12 MiB response took the gateway to 1,920 MiB.

**Cause.** Each response was encoded whole, and held without any budget until it was read.

**Fix.** The values of transactions and of `/values` are encoded 8 KiB at a time. Results of at least 64 KiB, also those
of `/outcome`, share 256 MiB. Past that a query gets 429, and a transaction 504, since it has executed. They do not
wait, because waiting results would have no bound.

**Cost.** Values above 8 KiB are encoded twice, first for `Content-Length`. Slow readers that held the whole budget made
other large results fail, which needed [a further fix](../../gateway-preemption.md).

**Test.** `TestLargeResultsAreBounded`, `TestStreamedValuesEqualTheirEncoding`. The original script passes.
