# An addition left a pending change that nobody could finish

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** The newcomer approved `all` as a dependency of a collection that it shares with a company which was removed from `all`.

**Cause.** The approval counted removed companies as members.

**Fix.** A company approves a dependency only if it has every remaining member. An orderer neither offers nor counts an approval while its logs show the dependency as unreadable, which covers stored approvals.

**Cost.** None.

**Test.** `TestDependencyThatLacksAMemberIsNeitherPendingNorOffered`.
