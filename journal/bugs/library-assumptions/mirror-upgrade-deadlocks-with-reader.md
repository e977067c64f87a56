# The first start of a PostgreSQL mirror deadlocked with a reader

**Found by** a model's reading, and reproduced on PostgreSQL 15.

**How it showed.** A reader's transaction read `cordon_history`, and then `cordon_records`. A mirror that started on the tables of v0.3.0 in between ended with `deadlock detected`.

**Cause.** Deleting a table's sampled values takes an exclusive lock, and the mirror took both in one transaction.

**Fix.** Each table has its own transaction. The one that creates `cordon_event_keys`, and so marks the upgrade as done, comes last.

**Test.** `TestMirrorInUnusualEnvironments/statistics_hold_no_value`.
