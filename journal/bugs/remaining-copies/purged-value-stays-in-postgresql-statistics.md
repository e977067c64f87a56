# A purged value stayed readable in a PostgreSQL mirror's statistics

**Found by** a model-run test of mirrors.

**How it showed.** After a purge and `VACUUM FULL`, a role with only `SELECT` read the value from `pg_stats`.

**Cause.** `ANALYZE` samples every column, and repeats that only after a tenth of the table has changed.

**Fix.** The columns of values have no statistics. The first start on a mirror of v0.3.0 deletes its samples, by restating the columns' types. Running `ANALYZE` after each purge was rejected: it keeps the old samples of an empty table.

**Failed attempt.** The first fix ignored a failure to restate the types. A model-run test showed that this made the old samples permanent, since `ANALYZE` no longer replaces them.

**Cost.** The planner has no estimates for conditions on values. PostgreSQL refuses to restate a column that a view uses, so such a mirror refuses to start until its owner has dropped those views for one start.

**Tests.** `TestMirrorInUnusualEnvironments`.
