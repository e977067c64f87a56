# A recovered directory took a new member for a removed one

**Found by** a model-run test of recoveries, on the real programs. v0.3.0 has it too.

**How it showed.** A company lost its directory between the two updates of an addition. After the recovery, each repetition failed with "was removed from collection, and cannot be added again".

**Cause.** The first update lists the new member, but withholds the approval. `BuildAddition` inferred a removal from a listed member that no approval adds.

**Fix.** A later member counts as removed only if an approved change omits it, or the join block does.

**Limit.** `company status` does not name the addition that must be repeated.

**Cost.** None.

**Test.** `TestOnlyRemovedMemberCannotBeAddedAgain`.
