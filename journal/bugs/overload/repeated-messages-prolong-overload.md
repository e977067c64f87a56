# Repeated offers and votes prolong an overload of the orderers

**Open.** Found in the simulator, while looking for a small form of [the collapse on separate machines](../../separate-machines-latency.md#open-problems). Whether that had the same cause is unknown.

**Symptom.** A hub's orderers need 1 ms per event, and 16 shared collections get about 100 writes per second for 3 s. A third of the writes complete under the load, and only 15 more in the next 20 s. All are complete 24 s after it.

**Cause.** Without any new write, each of the hub's orderers still receives 500 to 850 offers of batches and 250 to 330 votes per second, which is about its capacity. An origin repeats each overdue batch to every voter,
and that period stops growing at 2 s plus four budget intervals. The hub's queue is longer than that, and it drains only slowly.

**Attempts,** each with one seed.

| Change | All writes are complete after |
|---|---|
| None | 20 to 24 s |
| Offers back off to 64 budget intervals | 16 to 20 s |
| No offer is repeated after the first overdue one, which would lose liveness | 8 to 12 s |

Neither was kept. A fix has to pace the repetitions of offers and of votes together, by the receiver's progress, as [the executors' deliveries](repeated-deliveries-starve-slow-executor.md) now are.
The simulator's run queue has no bound, unlike a link's.

**Test.** `TestKnownBugRepeatedMessagesProlongOrdererOverload`.
