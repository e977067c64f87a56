# A shard never caught up after a longer partition from another

- **Found by:** an independent model-run test of the core.
- **Symptom:** With copies that took half of a 120 Mbit/s link, a shard stayed 48 to 78 s behind after a partition of 60 s.
- **Cause:** Pushes for the newest blocks filled the 16 MiB for early values. The shard dropped the values that it had requested, and
  requested them again, so each crossed the link up to three times.
- **Fix:** An executor pushes nothing to a sibling whose requests lag by over 8 to 16 MiB of values. The sibling requests about 8 MiB
  ahead, and an answer evicts the values of higher blocks.
- **Cost:** A lagging executor needs a round trip for each block that it has not requested ahead.
- **Test:** `TestShardCatchesUpOnBacklogAboveItsBudget`, which reaches 106 of 300 blocks without the fix. In one run of the original
  script, the shard caught up within 60 s.
