# Repeated short reads kept a purged value in an SQLite mirror's log

**Found by** a model-run test of the mirror.

**How it showed.** One reader repeated a read of 0.5 s while clients wrote. A purged value stayed in `mirror.db-wal` for the whole run of 120 s. The same test noted that `mirror --until` exited with 0 while an erasure was pending.

**Cause.** A truncating checkpoint needs the current read to end, and then the one that started before its backfill. The mirror waited 100 ms, and its next batch undid that progress.

**Fix.** The wait doubles with each failure, up to 10 s, and a pause of the same length follows. With `--until`, the mirror waits for 10 s, and then fails with the cause.

**Cost.** While an erasure is pending beside a long read, batches wait for up to 10 s, for half of the time. Reads that always last over 5 s can still delay the erasure.

**Tests.** `TestRepeatedReadsDoNotPreventErasure`, `TestLastErasureFailsWhileAReadPreventsIt`.
