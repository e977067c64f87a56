# A shared collection's block interval overshot at the start of a load

**Found by** `TestHandoverWaitsForNoTimeout`, after a change to the start of a voter had shifted its schedule. A transaction took
100.7 ms, against a limit of 100 ms. The test was first narrowed to the handover; an independent model-written review restored it.

**Cause.** A shared collection is paced as if 8 had its blocks. In the first 200 ms of a load, their assumed cost exceeded the elapsed
time. The interval rose from 7.5 to 58 ms, although 27 ms was its steady value, and the other clusters' requests kept it at 48 ms.

**Fix.** The assumed cost of a period is at most the period's length. Private collections are unchanged.

**Cost.** Under a sudden saturating load, a shared collection reaches its longest interval about 200 ms later. Throughput was not measured.

**Tests.** `TestSharedIntervalDoesNotOvershootAtStartOfLoad`, and the handover test in its original form. Over 40 seeds, its highest
latency with three members was 82 to 101 ms at 2b731e0, and is 62 to 77 ms with the fix.
