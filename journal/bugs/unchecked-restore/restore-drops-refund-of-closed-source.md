# A restore dropped a closed source's refund, and reported every record as recovered

**Found by** a model-run test of [the refund after a closure](../stale-copies/closed-source-loses-goods.md), which caused it. No release had it.

**How it showed.** A refund from after the last backup was gone after a restore that asked for no `--accept-loss-after`.

**Cause.** The plan still assumed that the blocks after a closure hold no write.

**Fix.** Once the company has approved format 4, a restart of a collection that is closed for all members needs an accepted loss, and the plan says what may be lost. The flag takes several positions.

**Cost.** The plan cannot see whether the collection has a channel, so it also asks for those without one.

**Test.** `TestRestoreOfClosedSourceNeedsAnAcceptedLoss`.
