# A follower that missed its supersession blocks a later disk replacement

**Found by** an independent model-run test of the followers' incarnations.

**Symptom.** Two followers begin a recovery on empty disks, and return to their original ones before the only witness starts.
A third one that is emptied later stays unready beside three ready peers, and its status names the recovery batch.

**Cause.** As in [the late witness](late-witness-leaves-returned-disks-ready.md), the two never learned of their later incarnations.
The third did, and so did not count their answers.

**Fix and cost.** The same. A follower whose batch has committed now also reports that it waits for its cluster's other orderers.

**Test.** `TestUnfinishedRecoveriesOfFollowersBlockNoLaterReplacement`. The original script passes.
