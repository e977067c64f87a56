# The mirror deadlocked with VACUUM FULL

**Found by** a model-run test of the connectors.

**How it showed.** The mirror, the `VACUUM FULL` and every reader waited without end. PostgreSQL detected no deadlock.

**Cause.** `database/sql` prepared a statement on a second connection while the first held a transaction. The second waited behind the `VACUUM FULL`, which waited for the first.

**Fix.** The mirror has one connection, and prepares a batch's statements before its transaction. A pinned `sql.Conn` was rejected, since it would not reconnect after an idle connection has been closed.

**Cost.** None known.

**Test.** `TestMirrorInUnusualEnvironments`, with a role that may open one connection.
