# An orderer with a delegated key never finished a recovery

**Found by** an independent model-run test of the fix that added incarnations.

**Symptom.** Two orderers that had been replaced during an agreement lost their disks before the collection started. They never voted.

**Cause.** An incarnation was signed without the delegation, so every voter dropped it.

**Fix.** It is signed like a vote.

**Cost.** None.

**Test.** `TestVoterWithDelegatedKeyRecovers`.
