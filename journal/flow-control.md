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
| The filters' delay steps from 100 to 500 ms | 0.55 | 2.4 |
| To 1.5 s | 2.7 | 8.5 |
| Ordering varies from 250 to 1,000 ms | 1.1 | 1.1 |
| Ordering takes 1 s at the only origin, with a delay of 400 ms | 2.1 | 9.0, at 12,400 tx/s |
| Ordering stops for 500 ms | 0.49 | 0.49 |
| Failover to an unused origin; to a restarted one | 0.57; 0.47 | 0.8; 0.8 |
| Executors stop for 3 s | 2.9 | 3.1 |
| Executors stop for 400 of every 1,200 ms, with a delay of 500 ms | 0.55 | 2.4 |
| Start from idle, with a delay of 150 ms; of 500 ms | 0.28; 2.3 | 0.24; 1.5, at 16,900 tx/s |
| Three times the capacity: the executors' longest queue, in s | 1.9 | 4.5 |
| Transactions become ten times as expensive: the same | 3.9 | 22 |

An age limit is either open or closed. It needs 10 s to learn a higher floor, and admits everything that has waited when it reopens. With the small shares of option 3, its last two rows were 2.4 and 1.7 s, but a failover then halved its rate.

## What shaped the rule

- **A rate probe alone runs away.** Collections and companies share executors, so a larger window always raises one flow's own rate, at the others' cost. A decrease therefore follows a *rising* latency, which all flows see together, and probing ends at three times the target.
- **The first probes were too eager.** One in the first late period raised the queue of a burst from 3.6 to 5.4 s. Probes before the last one had taken effect compounded, and left a standing queue of 4 s.
- **Unordered work is invisible to the other origins.** Counting it in full closes the window under slow ordering, and not counting it lets four origins overshoot. The allowance for it first stayed constant, which kept saturated executors at 1.5 times the target.
- **The slowdown must not count one large block as a rate.** With the decayed sum of answers as its window, a faulty origin's blocks of 3.3 s each grew the lag past 15 s. With the measured rate it is 8.7 s, against 9.8 before.
- **A light client needs more than one submission.** With an exception only for the first, one that sent 20 a second waited for room behind an overshoot of the flood.
- **Resuming at 7/8 of the window** gave 7 blocks a second under saturation on real processes, and 15/16 gives 14.
- **A share of half the window whenever nothing was held** caused lasting rejections under overload, since the queue is briefly empty after each release. It is now half of the *free* window.

## Costs

- A saturated collection's light clients wait about 0.8 s in the firewall instead of 0.25.
- One client's endless calls at the step limit now queue 330 ms at the executors instead of 100. The pauses that prevented that took the filters' delay for execution time.
- Against orderers of v0.4.0, an overloaded route uses 91% of the executors instead of 93%, without the resumption. That lasts only until they are upgraded.
