# The mirror stored wrong text in a database that is not UTF-8

**Found by** a model-run test of the connectors.

**How it showed.** In a LATIN1 database, `Zürich` became `ZÃ¼rich`, and the mirror reported success.

**Cause.** pgx sends UTF-8 but sets no `client_encoding`, so the server read the bytes in its own encoding.

**Fix.** The mirror sets `client_encoding`, and refuses a database whose encoding is neither UTF8 nor SQL_ASCII. The setting alone would stop the mirror at the first character that the database lacks.

**Cost.** A mirror in such a database must start again in a new one.

**Test.** `TestMirrorInUnusualEnvironments`, with a LATIN1 database and with LATIN1 sessions.
