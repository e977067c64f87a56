# Large reads on a slow downlink make small requests time out

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A gateway on 2.5 Mbit/s fetched one change of 250 KB for each of 240 feeds. In 2 of 4 runs, some small writes and reads
  got 503 or 504 after 15 s. No answer was wrong.
- **Cause, by reading:** A route of the SDK sends the oldest request first, and none while its window of large requests is full.
- **Fix:** [fair queueing by bytes](../../client-congestion.md#one-byte-window).
- **Test:** `TestSmallPutPassesLargeReadsOnSlowLink`.
