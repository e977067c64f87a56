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
