# A voter with a slow disk joined the complaints about its own delay

**Found by** a model-run test of readiness, on real processes.

**How it showed.** An orderer whose syncs took 3 to 6 s was ready. Once a peer stopped, at most 1 of 6 writes got a receipt in 60 s.

**Cause.** A term's first commit needs three syncs of the slow voter: its report and two votes. Its own leader timeout allows for them, but those of the two fast voters do not.
They complained, and the slow voter joined f+1 complaints at once, which completed the quorum. Each term thus ended before its first commit, until the fast voters' timeout had grown enough, by 150 ms per term.

**Fix.** Before a term's first commit, a voter whose sync latency determines its leader timeout joins no complaints. Its own progress timer runs during that time, so it still replaces a failed leader.

In the simulator, with one delay for every job of the slow orderer, and four choices of the slow and the stopped orderer:

| Delay | First write after the stop, before | After | Next three writes, before | After |
|---|---|---|---|---|
| 1 s | 3 to 4 s | 3 to 4 s | 6 to 11 s | 3 to 6 s |
| 3 s | 71 to 77 s | 14 to 17 s | 9 to 39 s | 12 to 18 s |
| 6 s | 212 to 230 s | 26 to 32 s | 30 to 102 s | 24 to 30 s |
| 15 s | over 400 s | 65 to 80 s | 150 to over 400 s | 45 to 60 s |

**Rejected.**

- A lower limit for readiness. A busy machine would reach it too, and the cluster would stop all the same.
- The same rule after the term's first commit. The progress timer then runs only while a block is notarized, so a leader could censor f+1 voters if the others' disks were slow.

**Cost.** If a quorum needs a voter whose syncs take over 50 ms, a new leader that commits nothing stays for that voter's timeout. That is 9 syncs in the first such term, and at most 18 s. A silent leader gets a third of it, and a disconnected one none.

**Limit.** A slow orderer of v0.3.0 still joins at once.

**Test.** `TestClusterCommitsAtPaceOfRequiredOrdererWithSlowDisk`.
