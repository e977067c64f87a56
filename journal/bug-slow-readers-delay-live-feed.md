# Slow readers of a backlog delay a live feed at the same gateway (open)

- **Found by:** an independent model-run test of the clients.
- **Symptom:** While 200 feeds read a backlog at 32 KiB/s each, a fast reader of the same collection got a change of 100 KB after 8 to 22 s, and one
  of 100 bytes after 4 to 11 s. A second gateway delivered both within 1.5 s. The load average was about 550 on 32 cores. No change was lost.
- **Cause:** Since [the budget for pages](bug-gateway-slow-feeds-exceed-budgets.md), all rounds queue in one order for bytes and for the collection's fetch slots.
- **Not attempted:** Slots and a reserve for feeds that have caught up. The budget stays, because memory was unbounded without it.
- **Test:** `TestKnownBugSlowConsumersDelayFastOne` shows the wait for bytes.
