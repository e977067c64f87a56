# The state transfer of many collections collapsed on a slow link

**Found by** an independent model-run test on links of limited bandwidth, on v0.1.0.

**Symptom.** An emptied executor with 32 collections received five times its state, and was not ready after 240 s.

**Cause.** Each collection requested a page and timed it alone. Pages that waited behind the others were requested
again, and their first copies discarded. Format 2 waited at most 8 s for a peer that was answering other collections.

**Fix.** That limit is now 8 s for each collection. The tolerated silence grows by 500 ms for each running transfer, up
to 8 s.

**Cost.** With 16 or more transfers, a silent peer is replaced after 8 s instead of 1. A faulty peer can delay one
collection for as long as it supplies others.

**Test.** `TestEmptiedExecutorCopiesManyCollectionsOverSlowLinkWithFewCopies`. The original script's trigger no longer
occurs, since block records hold no replies. A copy with puts, at 10 Mbit/s, was unfinished after 120 s and 137 MiB
before the fix. With it, it needs 52 s and 60 MiB.
