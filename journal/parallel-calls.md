# Calls run in parallel

**Problem.** With a stable hint of steps, `workloads/orders.json` completed 14,500 tx/s on four cores. `executeSection` had 67% of the executor's profile,
on one core, at about 50 µs for a two-line order.

**Decision.** Before the serial pass reaches a window of 256 transactions, several goroutines execute its independent calls. The serial pass is unchanged, and only replaces
`ComputeEffect` with the stored effect if the registry and every value have the same pointers. Correctness therefore rests on one comparison, and not on the scheduler: outcome records,
revocations, write budgets, upgrades and the order of writes all stay in the serial code. No format changes.

**Rejected on paper.**

- A dependency graph of the whole section, in which a call starts once its predecessors end. It must predict what the serial pass does with a result (a repetition, an exhausted write budget),
  and gains only on chains, which are serial anyway. With 100,000 uniform balances, about 0.5% of a window's calls conflict.
- Precomputing long calls. One client's endless calls would then occupy every core of an executor, instead of one.

**Measurements.** `workloads/orders.json`, with all seven processes on four cores of a busy machine. Parallel calls alone raised the two-line order from 14,486 to 17,589 of 20,000 offered tx/s, in one run each.
With 20 lines, and the executor on its own cores, three alternating runs completed 2,129 to 2,281 tx/s on one core, and 5,877 to 6,680 on three. [A cheaper call](cheaper-calls.md) has eight cores.

With the credit window too, three runs completed 17,917, 18,633 and 18,613 of 20,000 offered tx/s, and an earlier one 19,719. The four cores are then nearly saturated: about 77 µs for each transaction at the executor,
43 in the generator and 44 at the orderers. Alternating with those three, v0.4.0 completed 2,117, 1,985 and 2,858 of 4,000.

**Review (model-written).** No input of an execution was found outside the compared ones. The golden logs of all formats and `TestCallsMatchSerialExecution` pass under the race detector.
CI's run of that detector had no test that was written for these goroutines, so `TestParallelCallsWithDiscoveredKeysLoseNoUpdate` now shares a version's globals and closures among them.
