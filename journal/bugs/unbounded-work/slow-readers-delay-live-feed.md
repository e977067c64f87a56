# Slow readers of a backlog delay a live feed at the same gateway (open)

- **Found by:** an independent model-run test of the clients.
- **Symptom:** While 200 feeds read a backlog at 32 KiB/s each, a fast reader of the same collection got a change of 100 KB after 8 to 22 s, and one
  of 100 bytes after 4 to 11 s. A second gateway delivered both within 1.5 s. The load average was about 550 on 32 cores. No change was lost.
- **Cause:** Since [the budget for pages](gateway-slow-feeds-exceed-budgets.md), all rounds queue in one order for bytes and for the collection's fetch slots.
- **Failed attempts**, in single runs at a load average of 220 to 400. Without a change, the medians were 9.5 s and 5.7 s.
  - Extra fetch slots and bytes for feeds that have caught up gave 7.9 s and 4.4 s.
  - With 16 such slots, and priority in the SDK's queue for every retry, reads of one record got 503 during [large events](large-events-close-feeds.md).
  - With 6 slots and bounded priority (2fdcca2), the medians were 1.2 s and 0.9 s. That was undone after two independent model-run tests.
    On a saturated link of 4 Mbit/s, small writes and reads took 5.9 to 6.6 s instead of 3.2 to 4.8 s, and at 2.5 Mbit/s
    [some timed out](../timer-guesses/large-reads-time-out-small-requests.md) in 4 of 4 runs instead of 2 of 4. Also, 200 slow live feeds still delayed another by up to 21 s.
- The budget stays, because memory was unbounded without it.
- [Preemption](../../gateway-preemption.md) bounds the wait for bytes (`TestSlowConsumersDoNotDelayFastOne`), but a live change still took up to 13 s on real processes,
  and up to 3.6 s with the SDK's size classes.
  We infer that it waits for a fetch slot and behind the other pages at the ledger. No test shows that.
- A feed that has caught up now has fetch slots of its own. `TestKnownBugSlowReadersDelayLiveFeed` shows that a large change still waits 1 s for bytes.
