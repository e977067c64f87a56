# With seven collections on one uplink, congestion or an overload stalled them for minutes

**Found by** an independent model-run test of the [fix for one collection](congested-uplink-stalls-shared-collection.md).

**Symptom.** A member used a quarter of its 20 Mbit/s for puts of 256 KiB. After 20 s at 1 Mbit/s, none of 286 large puts got a receipt
in 240 s. An overload of 30 s had the same effect. No data was lost.

**Where the bytes went.** In the simulator's first 10 s after the congestion, the uplink delivered 1.5 MiB of first copies, 4.8 MiB of
bodies that the receiving cluster already had, and 5.1 MiB of proposals.

| Cause | Fix |
|---|---|
| An origin put every batch on its links at once, and sized its timeout by one collection's uploads. When that expired, voters fetched bodies that were still in transit | One queue per destination cluster serves all collections, with a window of 256 KiB. No timeout runs for a waiting batch |
| An origin could not tell a faulty relay from a slow uplink, and gave up on both | It tries the next relay. If f+1 links are slow, one is honest, and it waits ten times as long |
| Each collection had its own evidence of congestion, and its own window of requested bodies | An orderer's collections share both |
| After a leader change, a member with an early copy proposed it, and every other voter asked that leader for it | Early copies are marked, and are proposed once an orderer offers them |
| A client's retry at the next orderer started another upload | Origins announce their uploads in the cluster, and cancel redundant ones |

**Measurements.** In the simulator, with one seed. The bytes cover all uplinks and messages from the start of the fault.

| Fault | Time after it | Unanswered puts, before and now | MiB, before and now | MiB of values |
|---|---|---|---|---|
| Congestion of 20 s | 30 s | 55 and 0 | 89 and 44 | 25 |
| Twice the bandwidth for 15 s | 40 s | 148 and 0 | 281 and 123 | 84 |
| Partition of 20 s | 20 s | 13 and 0 | 62 and 44 | 20 |

On real processes of a loaded machine, the script now passes, and every put has a timely receipt from 20 s after the congestion. With a
nearly final version, in one run each, that took 60 s after 60 s of congestion, and 10 s after 90 s of overload.

**Failed attempts.** The queue alone ended the stall after an overload, but not after congestion: a single slow copy proves nothing
about the uplink, so it still timed out. A receiver that inferred early copies from the current leader missed some, which left 2 to 10 MiB
of proposals in the first 10 s.

**Cost.** When congestion begins, an origin sends up to f more copies of a batch to each cluster. A faulty relay can hold up an origin's
large batches for its cluster, in all collections, for 1 s at a time. A cluster whose links all stop can hold them for 5 s. A faulty
orderer can delay a retry by 2 s, or 16 s after congestion. `Batches` has two new fields.

**What remains.** A copy that a broken connection has lost is fetched, often more than once. After a partition the uplinks therefore carry two to
three times the values, until the backlog is ordered.

**Tests.** `TestCollectionsOnOneUplinkRecoverFromCongestion`, `TestCollectionsOnOneUplinkRecoverFromOverload` and
`TestCollectionsOnOneUplinkRecoverFromPartition` fail without the fix. `TestRelayThatReadsSlowlyIsReplaced`,
`TestRepeatedUploadNoticesDelayRetryOnlyOnce` and `TestLeaderProposesEarlyCopyOnceAnyVoterOffersIt` check the limits against faulty orderers.
