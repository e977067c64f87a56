# Slow feeds hold pages outside the gateway's memory budgets

- **Found by:** an independent model-run test of the clients.
- **Symptom:** 120 paused feeds before a backlog of 100 MB on 4 shards took the gateway to 1,859 MiB.
- **Cause:** By the code, the rows that `Watch` has fetched ahead are charged to no budget.
- **Still open:** No fix was tried, for lack of time. A stream could reserve bytes before each round of `Watch`.
- **Test:** The reproducer `gateway-slow-feeds-exceed-budgets` is an expected failure.
