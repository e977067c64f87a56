# A reordered retry applied twice if a shard was past its load budget

- **Found by:** a model-written review of [an earlier fix](reordered-retry-applies-twice.md).
- **Symptom:** A retry of two puts in the other order overwrote a later value.
- **Cause:** A shard that a transaction only overwrites stores its outcome unless another's is there. If the load budget excluded
  that lookup, the shard stored nothing, although the transaction applied.
- **Fix:** The shard then reads the record outside the budget. The section's later transactions still see it as not loaded, as the
  other shards do.
- **Cost:** At most one read outside the budget for each stored outcome and other shard.
- **Test:** `TestReorderedRetryIsRefusedPastLoadBudget` fails without the fix.
