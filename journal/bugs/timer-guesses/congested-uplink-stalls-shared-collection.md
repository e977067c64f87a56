# After congestion on one uplink, a shared collection gave no timely receipt for minutes

**Found by** an independent model-run test of the [fixes for a partition's backlog](partition-backlog-stalls-shared-collection.md).

**Symptom.** Three members had uplinks of 20 Mbit/s, a quarter of which one used for puts of 256 KiB. Its uplink fell to 1 Mbit/s for 20 s.
Afterwards no put got a receipt within 10 s for as long as the test ran, up to 170 s. In 90 s the orderers received 600 MiB for
27 MiB of values, and changed the leader 42 times. No data was lost.

| Cause | Fix |
|---|---|
| One voter fetched a body for its cluster only after a reconnection, and congestion builds the same backlog without one | The rule also applies for 90 s after requested bodies have taken over 1 s on f+1 links to one cluster |
| A link queued every requested copy, and sent it long after the requester had the body | A link to another member holds about 256 KiB of large requested bodies. Other requests wait, and expire after 1 s |
| A leader put large bodies in every copy of a proposal | In those 90 s it omits them, and each cluster fetches them |

**Measurements.** In the simulator, 37 of 74 puts were unanswered 40 s after the congestion, and the uplinks had carried 196 MiB where
37 suffice. On real processes of a loaded machine, the script now passes. The time until every put had a timely receipt, in steps of
10 s and in one run each:

| Fault | Time |
|---|---|
| Congestion, with the first two fixes | 40 s |
| Congestion, with a draft of the third that omitted small bodies too | 30 s |
| Congestion | 20 s |
| Congestion, with five times the bandwidths and the load | 40 s, with receipts in every step |
| A pause of one member, or a partition | 10 s |

**Failed attempts.** In the simulator, one fetcher at all times needed 33 to over 40 s without the other fixes. Taking complaints, leader
changes or slow uploads as further evidence of congestion changed little. A fourfold upload timeout saved up to 10 s, and was left out
because a faulty relay could then delay batches for longer.

**Cost.** Congestion now also starts the 90 s in which a faulty fetcher can [delay a body](../unverified-peer/silent-offerer-delays-blocks.md), and in
which a large body that only the leader has needs another round trip. A link that is busy takes requested bodies at most every 2 ms.
Recovery still has redundant copies and leader changes.

**Test.** `TestBacklogOfCongestionCommitsOverSlowLinks`.
