# A stalled response stopped a fetch permanently

**Found by** one failure of `TestConsortiumToleratesEveryVariant`, and then by reading the fetcher. The report of that run had lost the lagging node's state and log.

**Symptom.** A voter stayed at position 19,499 of 30,840 in a shared collection, through 90 s without a load or a faulty node.

**Cause.** A peer of the voter's cluster stated the size of a response, and then sent no chunk. `advanceAttempts` promoted that stalled attempt again
in every call, and each promotion restarted the wait for the other sources. While the transfer also awaited a claim or a push, the probe of
another cluster was therefore never due, or its response was never promoted. The round did not end, so nobody was asked again. A replica runs one transfer
of blocks at a time, and replaces it only after a commit. One faulty voter could thus stop each honest voter of its cluster until a link reconnected.

A refactoring had replaced `!a.isPromoted && !a.isStalled` by `!a.isRunning()`, which also holds for a stalled attempt.

**Fix.** Only an attempt that is neither promoted nor stalled is promoted, as before that refactoring.

**Safety.** The change affects only which source is asked, and when. Every response is verified as before. A stalled attempt that gets a further
part continues if it is still promoted, and else is promoted by the usual rule. Each further promotion needs a new chunk or a new round, in which every other source is asked too. A model-written review accepted this.

**Wrong guesses.** The position suggested the rounds in which a leader forges content. Three deployments repeated those for 6 minutes each, and 7 whole runs
passed beside them. The estimate had ignored the positions of the final reads. With them, the stall falls into the rounds in which a node drops or delays messages.
Neither did 124 simulated runs of the `drop` variant show it.

**Confirmation.** Repeating only the `drop` round on real processes, without the fix, stopped a voter after about 80 rounds. It had been the faulty node, so its own
requests were lost. A debugger showed a transfer that awaited a push, with `awaitedSince` equal to the current time, three stalled attempts in its cluster,
and an unpromoted response from the other member. An honest voter whose messages are lost for a moment could therefore stop too. With the fix, 57 such rounds
passed, which is too few to show anything by itself.

**Test.** `TestStalledResponseDoesNotPostponeOtherSources` has both cases. The earlier tests of a faulty source put it in another cluster, with no claim
or push. `TestTransfersEndUnderRandomFaults` draws those combinations. Without the fix, 47 of its 500 seeds do not end within a minute.
