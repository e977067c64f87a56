# The flag for stale reads split a batch's availability votes

**Found by** a model's reading of the code.

**Cause.** An origin of v0.3.0 admits a modified client's submission with that flag. Upgraded orderers put the flag in their summary of its batch, and those of v0.3.0 did not.
With two of each in a cluster, neither summary has 2f+1 votes.

**Fix.** A vote has the flag only once its orderer has delivered a block of format 4.

**Cost.** An orderer that has yet to deliver the change of format may have to vote again.

**Test.** `TestVoteHasStaleReadFlagOnlyFromFormat4` checks the summaries. No cluster with v0.3.0 was run.
