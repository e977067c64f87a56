# Resetting a supervised mirror lost its records

**Found by** a model-run test of the connectors.

**How it showed.** The owner deleted the collection's rows table by table, `cordon_progress` first. The restarted mirror ended with 1 of 12 records and no error.

**Cause.** The mirror began a snapshot as soon as its progress was absent, and the owner's next statement deleted it. Clearing the tables itself would not have prevented that.

**Fix.** The transaction that starts a snapshot fails while any table has rows of the collection.

**Cost.** Old history can no longer be kept in those tables across a reset.

**Test.** `TestMirrorInUnusualEnvironments`, with a reset in progress.
