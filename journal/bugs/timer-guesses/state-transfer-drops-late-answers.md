# A state transfer never ended if every answer took over 8 s

**Found by** a model-written review of the timeouts, after a transfer on [two shared cores](../coupled-progress/checkpoint-overtakes-replies.md) and a
catch-up on a [saturated disk](virtual-queue-holds-window.md) had exceeded their tests' limits. The first still advanced, and
nothing shows that the second had this cause.

**Symptom.** In the simulator, an emptied executor whose peers' answers took 10 s had not copied its genesis after 30 minutes.

**Cause.** The timeout doubled only up to 8 s. A timeout changes the peer, and the previous peer's answer is then dropped.

**Fix.** The limit doubles, up to 512 s, once every peer has timed out at it without progress and an answer has arrived late.
The same transfer now takes 186 s. Peers that are only down raise nothing.

**Elsewhere**, from reading the code: an orderer's fetches of blocks, batches, anchors and history accept late answers. Verified
records are never discarded, and after three abandoned snapshots a transfer copies the records instead.

**Cost.** While the honest peers are down, a faulty one can raise the limit with unrequested answers. The transfer then resumes
later, by at most about the length of that outage.

**Test.** `TestStateTransferFinishesWhenEveryAnswerIsLate` fails without the fix, at delays of 10 s and 45 s.
