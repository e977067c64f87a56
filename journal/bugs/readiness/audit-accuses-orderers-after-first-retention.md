# An audit with files from before a retention accused all orderers

**Found by** a model-run test of the operator's tools.

**How it showed.** After the first pruning, an audit with the earlier operator files named all four honest orderers for missing blocks.

**Cause.** The audit asked the other orderers about a gap only if its files had a retention.

**Fix.** It always asks. If f+1 have the gap and the files have no retention, the audit fails, names no orderer, and says to issue the files again.

**Test.** `TestFilesFromBeforeARetentionAccuseNoOrderer`.
