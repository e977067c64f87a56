# Different damage to one imported chunk on every executor halted a collection

- **Found by:** a model-written review of the fix that serves the intact chunks of damaged tables.
- **Symptom:** Two executors had damage at different offsets of one 1 MiB chunk, and the third lost its disk. The collection waited
  for a new import, although every record had an intact copy.
- **Cause:** Imported records were copied only in whole chunks.
- **Fix:** All copies of a table have the same bytes. If no peer supplies a chunk, an executor fetches their copies of its table,
  takes each frame from one that has a valid checksum, and verifies the result against the chunk list. A faulty peer can forge
  checksums, so after a mismatch it tries again without each set of up to g peers.
- **Cost:** One field in two messages, and memory for one table per executor. An attempt starts after a stall of at least 16 s.
- **Tests:** `TestChunkWithDifferentDamageOnEveryExecutorIsRecovered` and `TestDamagedCopiesAreCombinedDespiteAForgedOne`.
