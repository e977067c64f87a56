# One rule for flow control

**Problem.** Six controllers read the time from a block's delivery to its release, at thresholds from 60 ms to 3 s. Most of that time is the filters' deliberate delay.
One shard completed 20,000 tx/s at a firewall latency of 245 ms, and about 3,000 at 313 ms, on idle cores, because admission rejected everything while a block was 250 ms old.
On 352 machines, killing one node of each tier therefore dropped load.

**Decision.** [One window](../docs/internals/flow-control.md#the-window) of unanswered work, which admission and the slowdown share as a type. Origins hold what exceeds it, and state shares to the SDK.
The pacer and the block budget count only the latency beyond `timing.MaxUsualReleaseDelay`. The age limit, its five exceptions, three quotas, the step pauses, the slowdown's own window, and the SDK's resumption and limit of submissions are deleted.

## Options

1. **The last second's answers, per origin.** A prototype on separate machines cut the p99 at 200,000 tx/s from 4.0 to 1.1 s, but lost 23% of one cluster's load when its ordering took 250 to 1,000 ms. Such a window shrinks whenever the whole latency nears its period, and is empty at the origin to which clients fail over.
2. **An age limit above the latency's floor.** `experiments/flowcontrol/age-limit.patch`, against c9f676fe, admits while the oldest block is younger than 250 ms plus the lowest latency of the last 10 to 20 s. It keeps the same queue.
3. **A credit window per cluster, which probes the rate.** Chosen.

`go test ./internal/orderer/flowcontrol -v -run 'Faults|Opens|Overload'` runs the real queues of four origins against modelled ordering and executors, in virtual time.
20,000 tx/s are offered to a capacity of 50,000, and a fault lasts 20 s. A cell is the p99 in seconds.

| Case | Credit window | Age limit |
|---|---|---|
| The filters' delay steps from 100 to 500 ms | 0.55 | 0.55, or 2.4 while an older sample sets the floor |
| To 1.5 s | 2.5 | 12, at 8,300 tx/s |
| It rises to 1.2 s within 2 s, at one origin | 1.25 | 17, at 6,100 tx/s |
| Ordering varies from 250 to 1,000 ms | 1.1 | 1.1 |
| Ordering takes 1 s at the only origin, with a delay of 400 ms | 1.7 | 6.8, at 16,300 tx/s |
| Ordering stops for 500 ms | 0.49 | 0.49 |
| Failover to an unused origin; to a restarted one | 0.45; 0.45 | 0.77; 0.79 |
| Executors stop for 3 s | 2.9 | 2.9 |
| Executors stop for 400 of every 1,200 ms, with a delay of 500 ms | 0.55 | 0.55 |
| Start from idle, with a delay of 150 ms; of 500 ms | 0.28; **2.3** | 0.24; 1.0 |
| Three times the capacity: the executors' longest queue, in s | 1.9 | 5.0 |
| Transactions become ten times as expensive: the same | 3.9 | 33 |

An age limit opens faster from idle, since it needs no rate. But it is either open or closed: it needs 10 s to learn a higher floor, and admits everything that has waited when it reopens.
Smaller shares cut its last two rows to 2.4 and 1.7 s, but a failover then halved its rate.

Behind real filters in the simulator, a threefold overload completed 2,465, 2,775 and 2,955 tx/s in successive 5 s, of a capacity of 2,777, without a rejection or a slowdown. The age limit caused both.

## Real processes

One shard on five cores of a busy machine was offered 20,000 tx/s, while each executor was stopped for 50 to 400 ms, 31% of the time. Histories were not checked.

| Machine | Credit window | Age limit | v0.4.0 |
|---|---|---|---|
| Cores mostly free, 16 s: tx/s and p99 in s | 19,433 and 0.86; 19,791 and 0.70; 19,705 and 1.0 | | 19,787 and 1.7 |
| Cores shared with a test run, 30 s, alternating: tx/s | 15,021; 10,027 | 11,490; 14,837 | 6,024; 4,837 |

The second row's contention varied, so it does not rank the two options.

A quiet 32-core machine ran the bursts of `workloads/overload` with a tenth of the records and shorter pauses, once for each version. A cell has the burst of 3x, and then that of 10x.
The rows with 3,000 open transactions also include the filters' token bucket.

| Workload | Completed tx/s | In v0.4.0 | Normal latency after the drain, s | In v0.4.0 | A light client's median, s | In v0.4.0 |
|---|---|---|---|---|---|---|
| `small` | 168,500; 140,800 | 126,900; 119,200 | 3; 2 | 2; 0 | 0.8; 1.2 | 0.2; 0.2 |
| `many-keys`, 3,000 open | 2,351; 2,073 | 1,922; 2,024 | 9; 9 | 4; 3 | 0.9; 0.9 | 0.2; 0.3 |
| `large-values` | 462; 535 | 542; 214 | Not within 4 and 6 | Not within 0 and 10 | 2.3; 2.2 | 0.9; 1.5 |
| `large-reads`, 3,000 open | 1,420; 1,444 | 1,247; 1,368 | **Not within 14** | 3; 3 | 1.2; 1.2 | 0.1; 0.1 |

The histories of the first three rows passed. Those of `large-reads` were not checked within the runs' time limit, and a second run of `large-values` did not end within its limit of 100 s.
Executors had up to 960 MiB, against 680. At 160,000 tx/s, `one-shard` had a p99 of 207, 194, 201 and 201 ms, against 234, 189, 182 and 184. With the token bucket and phases of 5 s, it had 181, 224 and **420**, against 993, 227 and 206.

`pallets` at a quarter of its rates overloaded five cores. In one checked run each, clients uploaded 176 MiB without a rejection, against 287 MiB and 3,943 rejections.

## What shaped the rule

- **A rate probe alone runs away.** Collections and companies share executors, so a larger window always raises one flow's own rate, at the others' cost. A decrease therefore follows a *rising* latency, which all flows see together, and probing ends at three times the target.
- **A window of 800 ms of the rate was too tight.** On 132 noisy machines, a fault raised the firewall latency from 100 to 900 ms within 2 s, on idle executors, and origins held 1,700 tx/s for up to 2.3 s. The window then got room for 2.4 s of the usual rate.
- **That room must follow the recent rate.** On 352 machines, a needed executor lost 1.3 of its 2 cores. The queue reached 5.5 s, above the filters' longest delay, and 590,000 arrivals were dropped.
  The room is now 2 s of the lower of the usual and the recent rate. If the model's capacity falls to two thirds, a half and a third of the load, the longest queue is 2.0, 2.4 and 2.9 s, against 2.8, 4.0 and 6.5.
  A sudden delay of 1.5 s holds work again, for a p99 of 2.5 s instead of 1.55. This has not run on separate machines.
- **The first probes were too eager.** One in the first late period raised the queue of a burst from 3.6 to 5.4 s. Probes before the last one had taken effect compounded, and left a standing queue of 4 s.
- **Unordered work is invisible to the other origins.** Counting it in full closes the window under slow ordering, and not counting it lets four origins overshoot. The allowance for it first stayed constant, which kept saturated executors at 1.5 times the target.
- **The slowdown must not count one large block as a rate.** With the decayed sum of answers as its window, a faulty origin's blocks of 3.3 s each grew the lag past 15 s. With the measured rate it is 8.7 s, against 9.8 before.
- **A light client needs more than one submission.** With an exception only for the first, one that sent 20 a second waited for room behind an overshoot of the flood.
- **Resuming at 7/8 of the window** gave 7 blocks a second under saturation on real processes, and 15/16 gives 14.
- **A share of half the window whenever nothing was held** caused lasting rejections under overload, since the queue is briefly empty after each release. It is now half of the *free* window.

## Costs

- The window grows by the target divided by the latency in each round trip, so it opens slowly behind a long delay. On 352 machines, a shared collection stepped from 1,500 to 50,000 tx/s at a firewall latency of about 650 ms,
  and 4,185 arrivals were dropped in the first 5 s. Voters also requested slowdowns then, probably because all members' ramps together exceeded a cold limit.
- A saturated collection's light clients wait about 0.8 s in the firewall instead of 0.25.
- The filters' delay rises to that queue, and falls only gradually. That probably causes the slower return to normal latency above.
- One client's endless calls at the step limit now queue 330 ms at the executors instead of 100. The pauses that prevented that took the filters' delay for execution time.
- Against orderers of v0.4.0, an overloaded route used 91% of the executors instead of 93%, without the resumption. Growing by an eighth after the first rejection restored that.
- Clients of v0.4.0 get no shares. Offered 60,000 tx/s on five busy cores, they completed 37,900 against 32,900 for the new SDK, in one checked run each.

## A slowdown under an honest overload

One shard on separate 2-core machines completed at most 70,000 to 76,000 tx/s. Offered 100,000, it completed 63,000 and 35,000 in two runs, with gaps of 2.7 and 1.6 s and a firewall latency of up to 1.9 s.
The mildest slowdown delays the vote for a full block by 2 s, and the orderers sent 2 to 3 requests per second. The samples do not say of which kind.

The window's model showed a way there. When the window shrinks to 0.8 s of work, the slowdown's limit fell to 2 s at once, although the origins had admitted more under the larger window.
With a delay that rises above the executors' queue, 5 of 8 overloads requested a slowdown. The limit now waits until that work is answered, and none does (`TestHonestOverloadCausesNoSlowdown`).

Such a delay also leaves the executors idle after each decrease. Three gentler rules did not change that reliably, so none is in the product. A cell is the mean share of the capacity over 40 s, at 1.33 and at 3 times the capacity:

| The delay, as a multiple of the queue | 1.25 | 1.5 | 2 |
|---|---|---|---|
| The product | 88; 88 | 92; 89 | 88; 82 |
| Decrease by a fifth, and repeat while the latency falls | 90; 86 | 94; 83 | 76; 72 |
| That, with probes of a fifth while saturated | 94; 87 | 73; 83 | 81; 72 |
| Restore the rate from before the decrease if it has fallen | 88; 88 | 89; 78 | 91; 73 |
