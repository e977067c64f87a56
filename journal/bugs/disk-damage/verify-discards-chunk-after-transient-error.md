# One failed read made `backup verify` break an intact backup

- **Found by:** a model-run test with one injected `EIO`.
- **Symptom:** Every later `verify` and restore failed with `no such file or directory`.
- **Cause:** `verify` renamed the chunk so that the next backup would write it again, and no reader knew the new name.
- **Fix:** It leaves the chunk, and creates an empty marker beside it. Readers also accept a chunk that v0.3.0 has renamed.
- **Cost:** One more `stat` for each chunk.
- **Test:** `TestChunkStaysReadableAfterTransientFailure`.
