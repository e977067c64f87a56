# The requested block interval shows a rival's volume

**Open.** Hiding the fact of an overload conflicts with the required throughput. Nothing below shows that the request must reveal as much as it does. It is a recorded cost of [the block budget](../../block-budget.md), reproduced in the simulator.

**Symptom.** When writes to 15 other collections overload a supplier's orderers, those request a block interval from a maker that is in none of them. Without that load, the maker gets no request.

**Cause.** An overloaded cluster requests one interval for all of its active shared collections.

## Attempt: send no request

The simulator dropped the hub's requests to the maker. One run of each, with 15 writes of the maker in 3 s:

| The rivals' writes per second | Requests that the hub sent | The maker's median latency |
|---|---|---|
| 0 | 0 | 38 ms |
| 5 | 0 | 53 ms |
| 100 | 32 | No receipt within the run |

The maker's own latency shows the overload, and even a load that causes no request. Without the requests, its collection also had 420 complaints about its leader instead of 193.

## Why the overload itself shows

1. To hide the rivals' volume, the hub must serve the maker at the same times whether the rivals are idle or saturate it.
2. The maker then gets, even while they are idle, only the capacity that is left when they all use their most. That is a fixed share of each core, disk and link, with a fixed schedule.
3. The share must not depend on the number of the hub's other collections either, which is secret too. One fixed for 60 collections is a sixtieth, whereas a single collection must carry a quarter of the consortium's 40,000 tx/s.

Sharing machines by demand therefore shows the load, whatever the messages say. The same holds for a slowdown, which a hub requests only while the maker's own collection is backlogged at its executors.
A supplier that must hide its volume needs separate clusters for each rival, which Cordon sees as separate companies.

**What it does not show.** A request is a cleaner signal than a latency. It has 16 values, and its upper limit grows with the number of the hub's active collections, so a maker that
overloads the hub can estimate that number. Removing that limit would let any overload hold all collections at 4 s.

A scoped client also learns positions from a faulty orderer. Voters must know them to check a vector, and must talk to clients, so no rule can prevent that.

**Tests.** `TestRequestedIntervalShowsOnlyOverloadThatLatencyShows` asserts the boundary, and `TestRivalsOrderVolumeChangesNoPacedMessage` that no message changes without an overload.
`TestKnownBugRequestedIntervalRevealsRivalsVolume` shows the request. No test shows the same for a requested slowdown.
