# A voter that paced its follower stopped another shard

**Found by** an independent model-run test of the core, with one lying orderer.

**Symptom.** The voter sent its follower one block per 25 ms. The follower fell behind by 100 blocks a second, and its availability
votes became invalid. With one more orderer of its shard stopped, that shard gave no receipt.

**Cause.** The follower timed only its next block. The other voters' streams send no probe while their receiver makes any progress.

**Fix.** The follower distrusts its primary source unless it reaches the height that another voter claimed 100 ms before, or
advances twice as fast as that voter. A paused voter probes a follower whose acknowledgement lags by over 8 blocks.

**Cost.** A follower that catches up at less than twice the commit rate gets each block from f+1 voters. Not measured.

**Test.** `TestFollowerLeavesPrimarySourceThatPacesIt`. Without the fix, the follower reaches height 200 of 717.
