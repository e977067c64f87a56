# After one large block, a follower never rotated its sources

**Found by** an independent model-run test of the core. Commit 1cdd662, which scaled a follower's timeouts, caused it.

**Symptom.** After a put of 200 KiB to an idle collection, two voters of a seat hung. Two followers never got the next block, although the
other two voters had it.

**Cause.** The large block raised the rotation period to 16 s. The distrust of the primary source expired after 5 s, and each renewal restarted that period.

**Fix.** Only a rotation, or the first distrust after an accepted block, starts the period.

**Cost.** None. The rotation still takes up to 16 s after such a block, because the estimate of the transfer time includes idle time.

**Test.** `TestFollowerRotatesSourcesAfterLargeBlock`.
