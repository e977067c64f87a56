# A faulty voter's abandoned block kept an honest one from catching up

**Found by** an independent model-run test of the core, with one faulty orderer.

**Symptom.** After a partition, a voter stayed three blocks behind. The faulty one withheld its votes, and no write got a receipt in 45 s.

**Cause.** The faulty voter answered with a notarized block that a later term had replaced. The next request, to an honest peer, started above that
block, so its response did not link. The faulty voter timed its answers so that it got every request for the first uncommitted height.

**Fix.** After a response without a usable block, requests to that peer start at the first uncommitted height, and then follow only that peer's own
responses, until the next commit. This also covers [the turns of a cluster](../timer-guesses/slow-downlink-repeats-block-fetches.md).

**Cost.** Such a peer sends uncommitted blocks that the voter may already have. Not measured.

**Test.** `TestVoterCatchesUpDespitePeerThatSendsAbandonedBlock` has no block after a minute without the fix.
The original script, which depends on timing, passed in two of two runs.
