# Slow feeds hold pages outside the gateway's memory budgets

- **Found by:** an independent model-run test of the clients.
- **Symptom:** 120 paused feeds before a backlog of 100 MB on 4 shards took the gateway to 1,859 MiB.
- **Cause:** By the code, the rows that `Watch` has fetched ahead are charged to no budget.
- **Still open:** No fix was implemented. `Watch` holds the round that is being sent, the next one and a prefetched page per shard,
  and the gateway sees none of their sizes. If feeds waited for a common budget, slow readers would hold it and stop all other feeds.
  A fix needs accounting inside the SDK, and must disconnect the slowest feeds when the budget is exhausted.
- **Test:** `TestKnownBugFeedPagesCountAgainstNoBudget` is an expected failure. It shows the cause, and replaces a reproducer
  whose verdict depended on the resident memory after 25 s.
