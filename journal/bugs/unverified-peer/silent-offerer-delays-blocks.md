# After a reconnection, a silent offerer delayed large shared blocks for 90 s

**Found by** a model-written review of the first fix for [a partition's backlog](../timer-guesses/partition-backlog-stalls-shared-collection.md),
which caused it. v0.1.0 does not have this bug.

**Symptom.** In 80 s, a faulty orderer that offered a digest first got three requests, and the honest offerers none.

**Cause.** Each attempt asked only the first offerer, and no voter asked the leader while an attempt ran.

**Fix.** The fetcher asks the leader for a proposed body at once, whichever offerers it has asked, and the other voters ask the fetcher.
From the second attempt, it asks f+1 offerers.

**Cost.** A body that is proposed while it is in transit crosses the link twice.

**Tests.** `TestHonestOffererIsAskedAfterSilentOne` and `TestSilentOffererDelaysNoProposalAfterReconnection` fail without the fix.

## A silent fetcher

**Symptom.** In a Go test, the next voter asked the leader only after 1 s, or after 16 s while other bodies arrived.

**Fix.** The f voters after the fetcher ask the leader at once too, and pass the body on.

**Cost.** A proposed body that a cluster lacks crosses the link f+1 times. In nine simulated partitions, the uplinks carried 7% more
bytes in all. The real partition and congestion scripts pass, one run each, with normal latency after 10 s and 30 s.

**Test.** `TestSilentFetcherDelaysNoProposalAfterReconnection` fails without the fix.

**Still open.** A voter asks only one leader per attempt, so one that withholds a body delays the next leader's block for the rest of that attempt
(`TestKnownBugSilentLeaderDelaysNextProposalAfterReconnection`). So can a silent fetcher if the voters first saw the digest
under different leaders (`TestKnownBugVotersThatDisagreeOnFetcherDelayProposalAfterReconnection`).
Asking every leader was not tried: a slow link causes leader changes, and each would add f+1 copies.
