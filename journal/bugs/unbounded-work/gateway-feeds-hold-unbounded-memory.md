# Every feed of the gateway retained its largest change

- **Found by:** an independent model-run test of the clients.
- **Symptom:** 120 idle feeds that had each sent one change of 1.75 MiB took the gateway to 2,883 MiB.
- **Cause:** A feed encoded each change whole, at up to six times its size, into a buffer that it kept.
- **Fix:** It encodes large values 8 KiB at a time, into the stream's buffer. The rows that the SDK has
  fetched for it have [their own budget](gateway-slow-feeds-exceed-budgets.md).
- **Cost:** None measured.
- **Test:** `TestFeedStreamsLargeChange`.
