# One block budget per cluster

**Problem.** Each shared collection paced itself, as if 8 collections had its load. In `many-collections`, 600 tx/s over 198 collections
ask a hub for about 500 blocks per second, at about 2 ms of an orderer's event loop each. Every collection appeared idle while the cluster
was saturated. Voters then blamed their leaders. Each new leader committed an empty block, which reset the growth of the timeout, so the
changes never ended. In v0.2.0 the private collection's p99 was 16 to 27 s, and the orderers logged a new leader 17,000 to 30,000 times.

**Decision.** `docs/internals/protocol.md` has the rules. An overloaded cluster halves the block rate that it has just achieved, divides that among its
collections, and requests the resulting intervals. Timeouts include those intervals and the voter's own scheduling delay.

## Options

| Option | Result |
|---|---|
| A fixed cost per block, as the pacer has | Rejected on paper. The pacer assumes 1 ms, and we measured 2 to 5. A count also reveals a rival's volume on idle machines |
| Equal shares of blocks | Rejected on paper: a collection with 250 tx/s would wait as long as one with 3 |
| Shares by the square root of the transaction rate, which minimizes the mean wait | Rejected on paper: beside 100,000 tx/s, a lone transaction would wait 4 s although blocks are not the load |
| Half equally, half by transactions | Chosen |
| The leader obeys f+1 requests, as for the short intervals | Rejected on paper. A faulty orderer tells only the leader, and the voters replace an honest leader for waiting |
| The leader obeys 2f+1 independent measurements | Rejected on paper. Two overloaded orderers delay every quorum and would get no relief. The orderers therefore first agree on the limit |

## Measurements

`many-collections` on one 32-core machine, single runs. Latencies are p99 in ms, of the private collection / the two busy pairs.

| Version | `warmup` | `spread` | "new leader" lines |
|---|---|---|---|
| Requests at each delivery, overload from a median of 7 timer samples | 413 / 3,835 | 1,357 / 1,368 | 4,034 |
| With the four corrections below | 1,569 / 853 | 644 / 604 | 496 |
| With only the read dependencies advancing, and the limit on work | 460 / 852 | 752 / 656 | 144 |

The corrections were measured only together. In the second run, all complaints but two came before `before` or after `after`, when the
generator reads every collection at once. Many followed refusals for stale dependency positions.

- **Wrong guess: a request can wait for the delivery.** The first 200 blocks arrive within a second, and partners timed out before the hub had
  delivered them. A voter now sends its request when it sees the proposal, two late samples suffice, and a running timer adopts a later extension.
- **Wrong guess: only the wait for a batch needs the interval.** 2,084 of the 2,617 first complaints came from the timer for a notarized block or a new term.
- **The collections stayed synchronized.** They had started together, so the hub delivered between 29 and 139 blocks per second within one interval. Each now has its own phase.
- **A collection that became busy kept its 4 s.** The generator's initial reads caused an overload just before `warmup`. A block with three times
  its parent's transactions now waits for no budget.

In the simulator, with 31 collections and a fixed cost per event at the hub, the busy collection's highest latency is 0.47 s without a leader change.
With everything but the requested intervals, it is 23 s with 46.

`overload/companies.json` has few collections. In single runs it completed at most 52,000 tx/s on a ramp, 53,000 when offered 180,000, and
58,000 when offered 600,000. Every collection kept its proportion. We stopped the run before the generator had drained, so its history was not checked.

## A burst in a thousand idle collections

The generator begins with one read per collection and member. With `thousand-collections`, the hub then answered in 7 to 10 s for the whole run, and the orderers
logged 33,474 new leaders. In the simulator, with 120 collections, nothing completed in 20 s. Each partner repeated overdue batches and complaints, together 80 messages per
second, collection and hub orderer, which was five times what the hub could read. The hub had not yet reached the proposals that would have made it request an interval.

| Change, added in turn | Result in the simulator |
|---|---|
| A request extends the timeouts of all collections with that company | None: no request was sent |
| A batch causes a request too | The repetitions stop after 3 s, since the peers' limits were queued behind them. No receipt in 8 s |
| An orderer requests by its own limit until it has its peers' | The repetitions stop within the first second, and 248 of 360 transactions complete in 12 s |

With 91 collections and 300 µs per event, all complete in 4.8 s without a leader change. With the slower hub, complaints from before the first request still change leaders. A simulated hub with 66 collections and 600 µs per event, which
is about the floor of 64 blocks per second, did not finish in 20 s even so.

## Other tenants

On 352 virtual machines at 40,000 tx/s, ordering had a p99 of 311 to 516 ms while the orderers used a quarter of their cores. The likely cause, which those samples cannot confirm, is that
two timers in a row, each delayed 27 ms by another tenant, counted as an overload. With 20 active collections that now takes 300 ms and at least six samples. With 500 ms, the busy collection in the simulator waited up to 0.97 s instead of 0.35. The change was not measured on those machines.

## Limits

- A member with 2f+1 lying orderers in one cluster can hold its own shared collections at 4 s. With f+1, it can extend their timeouts by as much.
- During an overload, a partner learns one of five values per block of its collection.
- The first block of an idle collection never waits, so the start of an overload costs one block per collection.

## Review

An independent model-written review found that the firewall latencies never aged, so a cluster whose clients went quiet after a burst stayed
overloaded. It also found that a peer of v0.2.0 could get the new messages. Both are fixed.
A later one noted that busy and private collections inherited the timeouts of small ones. They are now exempt.

## One interval per cluster

The sections above describe the first design. This one replaces its limit, its shares and the pacer's own interval requests.

**Problem.** Two mechanisms set a shared collection's interval, each with messages for every collection. In a run of `many-collections` on four cores, they
were 59 of about 230 messages per block and cluster. The budget's shortest interval was 500 ms, and a limit took 16 s to double. Rare stalls at two
orderers, half a minute apart, therefore counted as one overload. A later trial on 352 machines, with only the longer overload duration above,
no longer had the tail of 500 ms, which supports that explanation.

**Decision.** An orderer controls the interval directly, in 15 steps from 31 ms, and sends it once per company. The leader shortens it for a collection with many
waiting transactions, which replaces the transaction rates, the shares and the rule on bursts. The argument for 2f+1 and f+1 requests is unchanged, and no validity rule depends on them.
A faulty member could already request an interval in each of its collections, so one request for all of them adds no influence.

The simulated hub affords about 130 blocks per second. The figures are highest latencies, with the leader changes in parentheses.

| Controller, changed in turn | 31 collections: busy / small | A burst in 91 idle collections |
|---|---|---|
| The first design | 0.47 s / up to 4 s (0) | 4.8 s (0) |
| One step per 150 ms of late samples; late means 1/16 of the interval, up to 30 ms | 1.9 / 2.2 s (4) | Never completes |
| At least 16 times the lowest lateness; 1/32 up to 15 ms; a decrease needs a majority of prompt samples; gossip and attestation requests follow the interval | 0.44 / 0.44 s (0) | 4.5 s (49) |
| During an overload, one sample of 150 ms suffices | 0.45 / 0.44 s (0) | 2.6 s (0) |

**Wrong guess: small steps suffice.** The probe's timer waits in the same queue as everything else, so the samples become rare just when the interval must rise.
On 32 cores, the second row kept the machine saturated. In three runs of `many-collections` at 0.6 times its duration, `spread` had a p99 of 678 to 1,737 ms in the small
collections, but also 577 to 1,908 ms in the busy ones, and the orderers logged 531 to 1,092 new leaders.

An independent model-written review found that a leader would obey a request in an idle collection whose third member had not been sent it.
The first block of an idle collection therefore still never waits.

With the table's last row, `many-collections` ran three times on 32 cores, which waited 57 to 117 s per run for their host. The histories passed.
The first design did not run alternately with it; [its figures](many-collections.md) are from another machine.

| p99 in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `warmup`, the worse of the private collection and the busy pairs | 637 | 1,024 | 1,049 |
| `spread`, the same | 897 | 865 | 797 |
| `spread`, the small collections | 1,288 | 1,061 | 1,080 |
| The other phases, at most | 277 | 236 | 344 |
| "new leader" lines | 768 | 264 | 776 |

`warmup` follows the generator's 828 simultaneous reads. Three changes followed, none of which has run on 32 cores:

- Every slow leader in those logs was found by its round trip, so that rule now pauses during an overload.
- The interval falls by two steps at a time once hardly any sample is late.
- An origin repeats an overdue batch less often during an overload, and not at all once it has committed. With all 110 nodes on four cores of a busy machine, a readback of 2,808
  transactions had stalled for minutes at about 900, while a hub's orderer sent 144,000 offers. In single runs, the whole experiment took 453 s with the first design,
  over 240 s with this one, and under 200 s with that change. It still logged 7,117 new leaders, against 22,130, and its load of 25 tx/s had a p99 of 39 s behind the initial reads.

**Costs.** While a member requests an interval, the timeouts of its busy collections include all of it, so a silent leader is replaced that much later.
A collection of format 2 has no budget, and its orderers now ignore the requests of v0.2.0. During a rolling upgrade, only each collection's own load paces it.
