# Large values caused a storm of copies and leader changes

**Found by** an independent model-run test on links of limited bandwidth, on v0.1.0. [The measurements of
width](../../width.md#the-gap-with-large-values) had shown the milder form on fast links.

**Symptom.** With uplinks of 100 Mbit/s, one transaction of 1.8 MB stopped a collection for good. With format 2's offers
by digest the script passed, but simulated uplinks still carried up to 28 times the needed bytes. A backlog of small
batches at 10 Mbit/s did not commit in ten minutes.

**Cause.** The origin's own cluster had a batch at once. Its timers then offered, proposed and forwarded the batch while
the first copies were still in transit, and every voter fetched it from every offerer. Votes waited behind those copies.
Each new leader also put the whole backlog of small batches into one proposal, which outlasted its term.

**Fix.**

- An origin sends a large batch to the other members first, the leader's last, and gives it to its own company once the
  copies have left. Other members leave its timing to the origin for 20 s.
- Batches and fetched blocks travel in fragments, which votes overtake. A link drops a large message whose copy it still
  holds.
- Each term without a commit quarters the bodies that the next leader sends itself.
- The SDK waits one more second per 256 KiB before it resends a submission.

**Failed attempts.** Sending the leader's copy last, without the 20 s, raised the traffic from 1 to 17 times in one
scenario, since the early receivers timed out. Counting a copy as sent once the kernel had sent it left 2 or 3 leader
changes on real links, which lose packets. They ended once slow copies also awaited TCP's acknowledgement, and voters
waited longer for large bodies.

**Result.** Twelve such transactions at once, over 100 Mbit/s, finished within 4.0 s in each of three runs, with no
leader change. The links need 3.5 s. At 10 Mbit/s, one took 8 and 15 s where 3 s suffice, for an unknown reason.

**Cost.** A relay that stops reading delays large batches by 500 ms. If an origin fails during an upload, its batch may
wait 20 s. A link between orderers has two queues and two input buffers. With `width/large-values.json` at three times
its rate, on a loaded machine, the median shared latency went from 156 to 172 ms and the private one from 142 to 156 ms,
in one run each and without a leader change.

**Tests.** The simulator now has links of limited bandwidth. `TestLargeTransactionCrossesEachSlowLinkOnce`,
`TestLargeValuesOnSaturatedUplinkCauseNoLeaderChange`, `TestBacklogOfSmallBatchesCommitsOverSlowLinks`,
`TestVoteOvertakesBatchInProgressAndQueuedCopyIsNotRepeated` and
`TestLargeSubmissionIsNotResentWhileItMayCrossLinksBetweenMembers` fail without the fix. The script passes, also with
eight members.
