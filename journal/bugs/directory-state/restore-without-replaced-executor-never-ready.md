# After a restore that omits a replaced executor, its replacement reports errors

**Open.** `TestKnownBugRestoreWithoutOneExecutorIsNotReady` shows the cause in the simulator. It is the remainder of [the refused key backup](restore-accepts-keys-of-replaced-orderer.md).

**Found by** a model-run test of that fix, on the real programs, in two of two runs.

**Symptom.** A site is lost after an executor's replacement, and before its key backup. The operator restores the other nodes, as the error says. With g = 1, the two executors give receipts, but stay not ready.
Each `node reshare` and `node apply` there waits 60 s, and then says to update no other node. Continuing after those five errors completed the replacement.

**Cause.** A restored executor needs the heights of g+1 peers. The third starts only after those commands, which wait for readiness.

**No fix was tried.** The commands could accept a node that waits only for the peer that they replace.
