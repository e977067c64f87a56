# A voter that restarted without a quorum passed on no committed blocks

**Found by** an independent model-run test of ordering, on v0.1.0.

**Symptom.** With two of four members down, the third never got a block that the fourth held. Their own collection's
transactions that read it ended `unknown`.

**Cause.** A voter gossiped only after a quorum had answered it since its start.

**Fix.** It always gossips, since certificates verify by themselves.

**Cost.** A few more status messages after a start.

**Test.** `TestVoterThatRestartedWithoutQuorumPassesOnCommittedBlocks`. The script failed before the fix, and passes
with it.
