# A forged block of a later term stalls a voter that catches up

**Open.** Found by a model-written review of [the refusal of retired keys](retired-orderer-keys-forge-blocks.md), and reproduced in the simulator.

**Symptom.** A quorum of stolen retired keys finalizes a block of an earlier epoch, in a term that never started. An emptied voter that gets it first commits nothing wrong, but does not become ready.

**Cause.** By reading, `requestConfirmation` asks the cluster only about the finalized block with the highest round, which is never confirmed.

**Test.** `TestKnownBugForgedBlockOfLaterTermStallsVoter`.
