# After a reconnection, a silent offerer delayed large shared blocks for 90 s

**Found by** a model-written review of the first fix for [a partition's backlog](bug-partition-backlog-stalls-shared-collection.md),
which caused it. v0.1.0 does not have this bug.

**Symptom.** In 80 s, a faulty orderer that offered a digest first got three requests, and the honest offerers none.

**Cause.** Each attempt asked only the first offerer, and no voter asked the leader while an attempt ran.

**Fix.** The fetcher asks the leader for a proposed body at once, whichever offerers it has asked, and the other voters ask the fetcher.
From the second attempt, it asks f+1 offerers.

**Cost.** A body that is proposed while it is in transit crosses the link twice.

**What remains.** In those 90 s, a faulty fetcher can hold up a body that its own cluster lacks for one attempt: 1 s, or 16 s while
other bodies arrive. That can cause leader changes. This is from reading the code.

**Tests.** `TestHonestOffererIsAskedAfterSilentOne` and `TestSilentOffererDelaysNoProposalAfterReconnection`.
