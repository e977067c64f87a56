# After a power loss of its machine, a PostgreSQL mirror waited for two hours

**Found by** a model-run test of the mirror, which dropped the last packet of a killed mirror's connection.

**How it showed.** The restarted mirror wrote and reported nothing, so no purge reached the database.

**Cause.** The dead session was idle in a transaction, and held the row of `cordon_progress`. With default settings, PostgreSQL notices a dead client only at the kernel's first keepalive.

**Fix.** Each SQL transaction sets `idle_in_transaction_session_timeout` to 30 s for itself. In that test, the mirror then resumed.

**Rejected.** A parameter of the session would save a round trip, but PgBouncer refuses unknown ones by default.

**Cost.** One round trip per batch, not measured. A mirror that is paused for 30 s inside a transaction exits with a database error, and its supervisor restarts it.

**Test.** `TestMirrorInUnusualEnvironments/idle_transactions_expire` checks the setting in the mirror's transaction.
