# Review of the keys, the firewall and the SDK

This is an independent model-written review of the changes after cc35e6f. It found no forged or wrongly accepted receipt, no reused
nonce and no reference into a reused buffer.

| Finding | Evidence | Outcome |
|---|---|---|
| The signing mask of 64 bits was weaker than the uniform one | The library's source; see `share-signing.md` | Reverted |
| The envelope's reservation gave a result's exact size, which the padding of replies hides | 1,171 sizes between 8 and 16 KiB had 1,171 reservations | Rounded to size classes: at most 17. Rounding before the margin reserved too much for small values |
| One slow collection throttled all others through the virtual queue | With one block of 250 ms per second, a collection that needs 2 ms waited 658 ms. With 900 ms, it waited 2 s | A collection queues only after a miss of its own. It waits 148 ms, because the costs remain shared. The rate of eight collections at the largest delay rose from 4.6 to 5.2 bit/s per filter |
| The budget does not hold beyond the largest delay | `BenchmarkNoiselessSender`. Pauses of 10 s reset the queue without spending the reserve | Not fixed, since that reset restores the throughput after an overload. The guarantees state the rates |
| The meter counts 1 bit for a further late collection, which can still choose how many releases leave | 120 bit/s counted and 210 sent, with eight collections and delays up to 5 s | Not fixed. The count is still far above the alert's threshold |

The changed tests of the filters and the SDK are as strict as before, given the new rules. `countShifts` counts a run of equally
moved releases twice, where the old test counted each release. That is looser in form, and bounds the same information.
