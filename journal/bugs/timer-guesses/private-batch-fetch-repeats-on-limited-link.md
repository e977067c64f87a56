# An orderer that caught up fetched each private batch five times

**Found by** an independent model-run test of format 2's orderer.

**Symptom.** Behind 50 Mbit/s, an emptied orderer had received 348 MB for a log of 73 MB after 59 s, and was not ready.

**Cause.** The timeout of each request assumed 16 MiB/s, whatever the earlier ones had taken.

**Fix.** The timeout stays at three times the recent responses' duration. The fetcher changes its source after each slow
response, so that a faulty one cannot keep raising it.

**Cost.** After slow responses, a silent peer can delay a request by up to 16 s.

**Test.** `TestEmptiedFollowerFetchesPrivateBatchesOverSlowLinkWithFewCopies`. The script passes, with 103 MB in 18 s.
