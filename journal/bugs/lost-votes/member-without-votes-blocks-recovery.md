# A member that answered and never voted blocked a recovery

**Found by** a model-written review of [the fix for a silent member](member-without-update-blocks-recovery.md).

**Symptom.** One of four members restored two orderers, and another answered status requests without voting. The collection halted.

**Cause.** The second member counted as reachable, so the voters waited for a recovery batch that could not commit.

**Fix.** The recovery from witnesses also begins when more than f claims of one cluster have lasted 4 s without a commit. Its safety does not
depend on why it begins. A voter whose leader timeout is running does not complain for this reason, so false claims cannot keep a term from committing.

**Cost.** A member with more than f false claims can end a term, and so add an empty block, every 4 s while the collection is idle.

**Tests.** `TestRestoredOrderersRecoverBesideMemberThatNeverVotes` and `TestFalseClaimsOfOneMemberEndOnlyIdleTerms`.
