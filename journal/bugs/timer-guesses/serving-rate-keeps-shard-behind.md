# A shard never caught up after an outage, under a load that it had carried before

- **Found by:** an independent model-run test.
- **Symptom:** 20 cross-shard transactions per second each checked 30 records of 256 KiB on shard 0. After an outage of 30 s, shard 1
  gave no receipt in 150 s, and its lag grew to over 2,000 blocks.
- **Cause:** Requested values were limited to 64 MiB/s of reads, while execution read 150 MiB/s. Replay was slower than the log.
- **Fix:** Each executed block credits the executors of its target shards with twice its own cost, up to 256 MiB per collection.
  Only the cost above that credit counts against the rate. Reads and sent bytes have separate credits.
- **Cost:** A faulty executor of another shard can also cause twice the server's own cross-shard reads, twice the traffic of its
  pushes, and a burst of the saved credit.
- **Test:** `TestExecutedBlocksRaiseSiblingsRateByBoundedCredit`, which gets 8 answers per second without the credit. It does not cover
  the pipeline's call of `AddCredit`. In one run of the original script, the lag was 0 within 15 s of the restart.
