# One batch of a faulty orderer made every leader fail

**Found by** a model-run test with a faulty orderer, on v0.3.0.

**Symptom.** The batch had a minimum in a collection of another member. Leaders proposed it, that member's voters refused, and the sender learned that the collection exists.

**Cause.** The pool ignored a minimum outside the vector, but voters checked it against every collection that they had.

**Fix.** Voters ignore it too. A voter also waits instead of voting for a read of a dependency of which its company is no member.

**Cost.** None.

**Test.** `TestMinimumOutsideTheVectorHasNoEffect`.
