# Slow readers of a backlog delay a live feed at the same gateway (fixed in part)

- **Found by:** an independent model-run test of the clients.
- **Symptom:** While 200 feeds read a backlog at 32 KiB/s each, a fast reader of the same collection got a change of 100 KB after 8 to 22 s, and one
  of 100 bytes after 4 to 11 s. A second gateway delivered both within 1.5 s. The load average was about 550 on 32 cores. No change was lost.
- **Cause:** Since [the budget for pages](bug-gateway-slow-feeds-exceed-budgets.md), all rounds queued in one order for bytes and for the collection's
  fetch slots. Their queries then share the SDK's queue.
- **Fix:** A feed is live from when it catches up until its reader holds a round for over 1 s. Live feeds have 6 more fetch slots and 16 MiB.
  A query in such a slot that reserves up to 512 KiB precedes others in the SDK's queue. At most 16 do so in excess of the other calls sent.
- **Result:** The original script passes. Its medians are 1.2 s and 0.9 s instead of 9.5 s and 5.7 s (single runs, load average 220 to 400).
- **Cost:** That memory, and the pages of those slots.
- **Failed attempts:** Slots and bytes alone gave 7.9 s and 4.4 s. With 16 slots, and priority for every retry, reads of one record got 503 after 15 s
  during [large events](bug-large-events-close-feeds.md). With priority only for first attempts of up to 64 KiB, the large change took 5.9 s.
- **Open:** A fast stream that has not caught up still queues with the slow ones (`TestKnownBugSlowConsumersDelayFastOne`). Larger pages get no
  priority, and many live feeds share the 6 slots. A second independent test showed the latter: 200 slow live feeds of 250 KB changes delayed one
  of 100 bytes by up to 21 s and 11 s in two runs, much as before the fix (`TestKnownBugLiveFeedsOfLargeChangesDelaySmallOne`).
- **Tests:** `TestSlowConsumersDoNotDelayLiveFeed`, `TestLiveFeedsHoldBoundedBytes`, `TestLiveFeedContinuesWithoutCommonFetchSlots`,
  `TestLiveFeedsPrecedeQueuedCallsWithoutStarvingThem` and `TestOtherCallsReducePriorityExcess`.
