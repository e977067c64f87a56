# The requested block interval shows a rival's volume

**Open.** Hiding the fact of an overload conflicts with the required throughput, and four attempts to hide its size failed. It is a recorded cost of [the block budget](../../block-budget.md), reproduced in the simulator.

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

## Attempt: a value that no rival changes

The hub kept its measurement, but requested a value that does not depend on it. One simulated run of each. The first three columns are the maker's median latency over 8 s, at 25, 50 and 100 writes of the rivals per second.
At 10 and 17 writes per second it was 55 and 56 ms, without a request.

| The request during an overload | 25 | 50 | 100 | A burst in 91 idle collections | A busy collection beside 30 small ones |
|---|---|---|---|---|---|
| As measured, which is the product | 83 ms | 870 ms | No receipt | 2.7 s | 0.40 s |
| Always 125 ms | 115 ms | No receipt | No receipt | Unfinished after 20 s | 0.40 s |
| Always 500 ms | 170 ms | 284 ms | No receipt | 19.9 s, with 91 leader changes | 0.38 s |
| Always 4 s | 300 ms | 488 ms | 670 ms | 2.1 s | 1.19 s, above the test's limit of 1 s |
| 31 ms for each active collection of that partner | 96 ms | No receipt | No receipt | 22.5 s, with 91 leader changes | 0.38 s |

Only the longest interval prevents the collapse, and it delays a busy collection. In every row, the maker's latency still rises with the rivals' volume.

## Why the size of the overload shows

1. A hub that can serve C blocks per second in n active collections is stable only if their mean interval is at least n/C. Each collection is some maker's, and that maker sees its interval in its own blocks.
2. An interval that is independent of n must therefore suit the highest n. That is the fixed share of the next section.
3. A hub that applies such a share only during an overload must withdraw it to learn whether the overload has ended. How soon the request returns, and the latency meanwhile, then show the volume, as in the row for 4 s.

A coarser value thus removes no information from a maker that also measures its own latency. The value does show the volume sooner, and without a transaction per sample.

## Fixed: the slowdown counted the other collections

The step of a requested slowdown included the logarithm of the number of the hub's backlogged collections, which no partner can otherwise measure. It now follows only from that collection's own backlog.
In a model of eight such collections on one core, the highest lag rose from 6.4 to 8.3 s. `TestSlowdownDependsOnlyOnItsOwnBacklog` fails without the change, and `TestBackloggedCollectionsShareTheExecutors` has the model.

## Fixed: a partner could cause the delay

The request also followed late releases, but only while no collection had a punctual one, so that one slow collection did not pace the others.
A partner whose expensive calls delayed its own collection therefore got a request exactly while the hub's other collections had fewer than about five punctual blocks per second. That needed no overload.

Late releases now cause a request for [that collection alone](../../../docs/internals/flow-control.md#late-releases). `TestRequestForLateCollectionRevealsNoOtherActivity` compares all messages to the partner and their times.
One request for each partner, from the collections that include it, would not have sufficed: the pace of a collection of three members shows each of them the request to the other.

## Why the overload itself shows

1. To hide the rivals' volume, the hub must serve the maker at the same times whether the rivals are idle or saturate it.
2. The maker then gets, even while they are idle, only the capacity that is left when they all use their most. That is a fixed share of each core, disk and link, with a fixed schedule.
3. The share must not depend on the number of the hub's other collections either, which is secret too. One fixed for 60 collections is a sixtieth, whereas a single collection must carry a quarter of the consortium's 40,000 tx/s.

Sharing machines by demand therefore shows the load, whatever the messages say. The same holds for a slowdown, which a hub requests only while the maker's own collection is backlogged at its executors.
A supplier that must hide its volume needs separate clusters for each rival, which Cordon sees as separate companies.

**What it does not show.** A request is a cleaner signal than a latency. It has 16 values, and its upper limit grows with the number of the hub's active collections, so a maker that
overloads the hub can estimate that number. Removing that limit would let any overload hold all collections at 4 s.

A scoped client also learns positions from a faulty orderer. Voters must know them to check a vector, and must talk to clients, so no rule can prevent that.

**Tests.** `TestRequestedIntervalShowsOnlyOverloadThatLatencyShows` asserts the boundary, for the fact and for the size of an overload, and `TestRivalsOrderVolumeChangesNoPacedMessage` that no message changes without an overload.
`TestKnownBugRequestedIntervalRevealsRivalsVolume` shows the request.
