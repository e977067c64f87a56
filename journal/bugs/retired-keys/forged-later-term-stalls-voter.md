# A forged block of a later term stalled a voter that catches up

**Found by** a model-written review of [the refusal of retired keys](retired-orderer-keys-forge-blocks.md), and reproduced in the simulator.

**Symptom.** A quorum of stolen retired keys finalized a block of an earlier epoch, in a term that never started. An emptied voter that got it first committed nothing wrong, but never became ready.

**Cause.** The voter held the block of its highest certificate, so it fetched nothing, and ignored the genuine certificates as older. It asked its cluster only about that block, and a conflicting answer had no effect.
A forged certificate that named a block which the voter already had, in another round, did the same without any forged block.

**Fix.** f+1 conflicting answers refute a chain. The voter drops it and excludes its sender as a source for that epoch. The forged certificate then lacks its block, so the voter fetches by height until the epoch ends.
A certificate also counts as lacking its block if the rounds differ. A chain of 256 blocks without a finalization is checked too, so that a forged one cannot grow without end; no test covers that.

**Rejected.** Dropping the chain without excluding its sender: that peer can supply another one in each response. Forgetting the certificate: it may be in the voting record, whose rounds never decrease.

**Cost.** One round trip in the cluster for each forged block that arrives before the first refutation. None without a forgery.

**Test.** `TestForgedBlockOfLaterTermStallsNoVoter`.
