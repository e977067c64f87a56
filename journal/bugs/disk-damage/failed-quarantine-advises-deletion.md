# A failed quarantine told the operator to empty the data directory

**Found by** a model-written review.

**How it showed.** If a node could not move a corrupt store aside, as on a full disk, its error said `empty DATA to recover from the peers`.

**Cause.** The message was older than the salvage, which may hold the last copies of records or votes.

**Fix.** The error says to keep the directory, and to start the node again once the cause is removed.

**Cost.** None.

**Test.** `TestFailedQuarantineAsksToKeepTheStore`. It reaches the error through the limit of kept stores, not through a full disk.
