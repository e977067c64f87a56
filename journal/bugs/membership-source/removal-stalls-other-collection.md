# A removal from one collection stalled another that the company still belonged to

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** A company was down while `partners` read `all`, and was removed from `all`. It could never execute `partners` again, even after closing both.

**Cause.** The remaining members dropped all of its requests, also those for the blocks before its removal.

**Fix.** An archive serves an omitted member through the last finalization of an ordinary term, and announces that to a member with which it shares a dependent. Its status answers no request, so it counts for no quorum or recovery. A voter that waits for its dependents before it leaves keeps fetching.
Random sequences then showed that the removed member ordered no read of a collection whose vector names the lost one, since it waited for announcements of that. The announcements of the collection that it reads now suffice.

**Rejected.** Ordering a removal only once the member has those blocks gives it a veto.

**Cost.** Up to eight announcements per connection. The member [holds back the log retention](log-retention-deletes-removed-members-blocks.md) until it has those blocks.

**Test.** `TestRemovedMemberGetsTheBlocksBeforeItsRemoval` and `TestRemovedMemberReadsACollectionThatNamesItsFormerOne`.
