# The log retention deleted blocks that a removed member still needed

**Found by** a model's reading of [the fix for removed members](removal-stalls-other-collection.md), and reproduced in the simulator.

**Symptom.** A company was down while `partners` read `all`, was removed from `all`, and stayed away beyond the log retention. It could never execute `partners` again.

**Cause.** The horizon waited only for the current committee. A related gap showed in a new test: a member that was partitioned, and did not restart, never learned of an epoch that had ended before the one of its removal.

**Fix.** The voters of the member's last epoch release no block until 2f+1 of its voters have stated the last height that it can get. That applies only while it orders a dependent whose quorum can omit a member.
The wait starts with the approval, since statuses from before the change would otherwise raise the horizon when it commits. It uses the existing status message, which v0.3.0 answers.
Every archive now announces its last block to a former member that shares a dependent, and not only the archive of the removal.

**Rejected.** Keeping only the missed blocks needs a hole in the log, and the erasure report could not pass them either. Waiting only if the dependent's vector names a missed block fails for a read that is still in flight.

**Failed attempt.** An archive first answered another archive's request with "ended", for members that have omitted each other. `TestRemovedMemberGetsNothingLater` showed that any removed member could get that answer. It now gets the prefix's height.

**Cost.** Such a member delays the deletion of blocks at every remaining member, as it already does in the dependent, until it returns or is removed from the dependent. The status names it.
After each start, a voter releases its first block one tick later. Only members that run this version keep the blocks.

**Tests.** `TestLogRetentionKeepsBlocksThatARemovedMemberNeeds`, `TestClosedCopyKeepsBlocksThatAnOmittedMemberNeeds` and `TestPartitionedMemberLearnsOfEpochsBeforeItsRemoval`. Their file also has the cases that must not wait.
