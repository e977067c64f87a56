# A follower retains the frame of each witness's answer

**Found by** a model-written review of the followers' incarnations.

**Symptom and cause.** A follower stored each peer's last answer, whose signatures point into the frame.
A faulty peer could so pin one frame of the maximum size per collection.

**Fix.** It stores a copy without the signatures, as a voter does. That costs two allocations per incarnation.

**Test.** `TestFollowerRetainsNoFrameOfWitnessAnswer`.
