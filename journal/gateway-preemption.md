# The gateway ends waits instead of keeping reserves

**Problem.** A request held shared memory or a slot while it waited for its caller or for a shard. Independent model-run tests and
reviews found five symptoms. Each first got a reserve or slots of its own, and each reserve could be exhausted in turn.

| Symptom | First fix |
|---|---|
| Private scans took 11.6 s while callers scanned a silent shared collection | 64 page slots and 256 stream slots for each collection |
| With 70 histories waiting for a stopped shard, one on a running shard took 14 s | As many for each shard. `/values` of two running shards still waited |
| While five callers read 51 MiB each, a transaction applied, and got 504 on every attempt | Two reserves of 16 MiB for each collection. Its own slow readers still caused that |
| With 240 scans waiting for a stopped partner, a private feed delivered 100 KB after 43 to 58 s | 16 MiB for each collection and shard |
| With 256 MiB of transactions waiting for a partner, every large body got 429 | 16 MiB for each collection |

At 200 collections and four shards, those reserves permitted 25 GiB.

**Decision.** Bodies, results and the pages of streams share one budget, which evicts holders while it is short. `docs/gateway.md` has the rules.
Slots use the same mechanism, so each set of shards can have 64 while their total stays bounded.

| Option | Why it was rejected, on paper |
|---|---|
| Reserve a transaction's result before sending it | A call may return 2 MiB, so only 128 could be in progress |
| Always evict the longest wait | Slow callers that retry would evict each other, and none would finish. The oldest therefore keep half of the budget |
| Evict any wait for the ledger | On a limited link, uploads would turn each other into unknown outcomes. Only another group without a share evicts them |
| Admit waiters in order of arrival | A request behind a burst waits a second for each eviction of half the budget. The oldest and the newest take turns instead |

**Measurements.** Three alternating runs on real processes: one company, two shards, f=g=h=0, all on four cores of a busy machine, with send buffers of 256 KiB.

| Load | Reserves | Preemption |
|---|---|---|
| 220 callers leave a result of 1.75 MB unread: applied transactions that got 504 | 58, 58, 58 | 0, 0, 0 |
| The same: peak memory in MiB | 805, 926, 789 | 733, 729, 743 |
| 100 fast scans of 2.75 MB: seconds, with no failure | 18.5, 14.8, 18.6 | 15.3, 13.5, 16.4 |
| The same: peak memory in MiB | 256, 256, 258 | 403, 276, 403 |
| 200 feeds read a backlog at 32 KiB/s: longest delay of a live change in seconds, of 1 to 6 changes | 15.6, 26.5, 9.4 | 4.3, 8.1, 13.2 |
| The same: median | 2.1, 26.5, 1.9 | 3.4, 6.0, 7.0 |

**Wrong guess.** We expected preemption to end [the live feed's delay](bugs/unbounded-work/slow-readers-delay-live-feed.md). It does not, and no slow reader saw a disconnection in those runs.
With [the SDK's size classes](client-congestion.md) as well, three later runs had medians of 0.9, 0.8 and 0.5 s, and longest delays of 2.2, 3.6 and 0.9 s.
Those did not alternate with a baseline.

**Cost.** A body that finds the budget full can wait 1 s, where a reserve admitted it at once. A full gateway can break off a slowly read result, and
can end a transaction of a stalled collection as unknown before its timeout. Results that fill the overdraft give 429 to large queries of
every collection, until their callers finish or stall.

**Changed tests.**

| Test | Change |
|---|---|
| `TestSlowReadersFailNoTransaction` | It replaces an expected failure that took the semaphores itself, and has real sockets |
| `TestValuesOfStoppedShardTakeNoSlotsOfOtherShards` | The same expected failure, now an ordinary test |
| `TestSlowConsumersDoNotDelayFastOne` | The same load and limit as the expected failure, but its consumers end when they are disconnected |
| `TestUploadsToSilentCollectionBlockNoOther` | The other upload may wait for an eviction. `TestLedgerWaitIsEvictedOnlyForGroupWithoutShare` bounds that wait in virtual time |
| `TestStalledFetchesDoNotBlockOtherCollection` | Its limit is 1.1 s instead of 2 s. A round no longer grows while others wait, and is fetched again instead |
| `TestTransactionResultOverdrawsFullBudget` | It replaces the test of the result reserves. Its body is too small to be charged, since bodies now share that budget. `TestSlowReadersFailNoTransaction` has the large body |
| `TestStreamHasNoDeadlineBetweenWrites` | An eviction between two writes now fails the next, since it is not repeated |

**Review.** An independent model-written review found that an error response had lost its write deadline (`TestProblemLeavesWriteDeadline`). It judged the
three replaced expected failures as strict as before, and `TestUploadsToSilentCollectionBlockNoOther` weaker, by the cost above.
