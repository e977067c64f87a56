# A member that was omitted before it started never erased again

**Found by** a model-run test of the holds. No release had the bug.

**Symptom.** Three members closed a new collection without the fourth, which updated after the retention. Its copy stalled at a read, and held back every later deletion in the dependency.

**Cause.** The closure ended the hold, but the archives still served that member the blocks before it.

**Fix.** A member whose absence the voters have recorded gets no block after its omission. It closes an empty copy, as in v0.3.0.

**Cost.** None. An orderer that has lost its disk since lacks that record.

**Test.** `TestMemberThatIsOmittedBeforeItStartsGetsNoBlock`.
