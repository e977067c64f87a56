# A member that was being removed learned the ID of another collection

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** Its orderer received an approval of a dependency to which it never belonged.

**Cause.** The first update of the removal approved that dependency, and orderers offered it to the whole committee.

**Fix.** An orderer offers a dependency only while that has every member of the committee.

**Cost.** None.

**Test.** `TestMemberThatIsBeingRemovedLearnsNoDependency`.
