# A peer that ignored block requests kept a voter behind

**Found by** an independent model-run test of the core, with one lying orderer.

**Symptom.** A restarted voter fetched at most 107 blocks a second, fewer than were committed. When the faulty orderer then stopped
voting, no write got a receipt for 50 s.

**Cause.** The voter asked its peers in turn, so every third request waited for a timeout.

**Fix.** Peers get equal shares of a fetch's time. Skipping only a peer that has timed out would not help against one that answers late.

**Cost.** None measured. Readiness still means that the voter has the blocks from before its start, and not those since.

**Test.** `TestVoterCatchesUpDespitePeerThatIgnoresBlockRequests`. Without the fix, the voter reaches height 320 of 1,216.
