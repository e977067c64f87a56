# Slow feeds hold pages outside the gateway's memory budgets

- **Found by:** an independent model-run test of the clients.
- **Symptom:** 120 paused feeds before a backlog of 100 MB on 4 shards took the gateway to 1,859 MiB.
- **Cause:** The pages that the SDK's iterators had fetched were charged to no budget. Streams of JSON lines had the same defect.
- **Fix:** A stream's round of pages holds one of its collection's fetch slots until it arrives, and then its size in a common budget.
  Without room, the stream drops all its pages, waits, and reads them again, so waiting streams hold nothing and cannot deadlock.
  After 5 s a round moves to a second budget. If that is full while a stream waits, its reader is disconnected.
- **Result:** The original script passes, with a peak of 711 MiB. With 240 paused feeds, the peak was 988 MiB instead of 3,114. A feed of
  small changes beside them waited up to 18 s instead of 26 s. These are single runs, at a load average of about 300 on 32 cores.
- **Cost:** In those runs, a fast reader of the same backlog took 136 s instead of 79 s. A stream no longer requests a second page ahead.
  More than 64 streams of a collection take turns, and so learn of an outage later than `--timeout`. Until then, those with a
  backlog keep their reservations, unless another collection [evicts them](../../gateway-preemption.md), which also replaced the second budget.
- **Tests:** `TestFeedPagesCountAgainstBudget`, `TestSlowConsumerIsDisconnectedOnlyForWaitingRound` and `TestDiscardedRowsAreReadAgain`.
