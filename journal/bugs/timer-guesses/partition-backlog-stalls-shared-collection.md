# After a short partition, a collection on slow links gave no receipt for minutes

**Found by** an independent model-run test of the [first fixes for slow links](one-large-transaction-stalls-shared-collection.md).

**Symptom.** Three members had uplinks of 20 Mbit/s, a quarter of which one used. After a partition of 20 s, no put got a receipt
within 10 s for 260 s, and the links carried 1.9 GiB for 55 MiB of values.

| Cause | Fix |
|---|---|
| Each voter fetched each missed batch from every voter that offered it | For 90 s after f+1 links to another member have come up, one voter of a cluster at a time, the fetcher, gets a body and passes it on |
| Each voter asked each leader for the proposed bodies that it lacked, and the leader then put later ones in every copy of its proposals | Only the fetcher asks another member's leader |
| A client's retry at the next orderer formed another batch | That orderer adopts its peer's batch. Outside the seat, origins send such batches to their peers for that purpose |
| A server's throttle kept only a peer's last request, so the others timed out | It merges them |

**Measurements.** The time until latency was normal, in steps of 10 s, on real processes of a loaded machine:

| Fixes | Origin in the seat | Origin in another shard |
|---|---|---|
| The first | 50 s in two runs, over 90 s in one | |
| All but the sending to peers | 10 to 30 s in nine runs | 90 s or more in one run |
| All | | 20 s in two runs |

In the simulator's worst case the last three fixes cut the bytes on the uplinks from 124 MB to 49 MB, which is still 2.2 times the minimum.
Real runs still had up to 19 leader changes.

**Failed attempts.** Applying the first rule at all times would let one faulty node delay every large block. Keeping the leader from
sending large bodies itself during those 90 s did not shorten the recovery in two runs.

**Cost.** In those 90 s, a faulty fetcher can [delay a body](../unverified-peer/silent-offerer-delays-blocks.md). Outside the seat, a submission of
over 16 KiB crosses the local network 3f more times, and each orderer holds up to about 12 MiB of them per peer and collection.

**Tests.** `TestBacklogOfPartitionCommitsOverSlowLinks`, `TestBacklogOfPartitionCrossesSlowLinksWithFewCopies`,
`TestRetryAtAnotherOrdererUploadsNoSecondCopy`, `TestRetryOutsideTheSeatAdoptsOnlyAnOrderableBatch`,
`TestThrottledRequestsForOfferedBodiesAreAllAnswered` and `TestOneFaultyOffererCannotDelayFetchesByReconnecting`.
