# A read of a new collection was never ordered before the partner's update

**Found by** an independent model-run test of configuration changes, on v0.1.0.

**Symptom.** The read ended `no_reply` instead of `dependency_pending`, and its batch was resent until the partner
updated its nodes.

**Cause.** The leader deferred a batch with a minimum position in a collection that it did not know, although such a
minimum has no effect. The other member's voters kept forwarding it.

**Fix.** A voter ignores a minimum for a collection that neither it nor the vector has. For a position above zero, f+1
orderers of one cluster must first have offered the batch. Batches also
[expire](../timer-guesses/expired-batches-resent-without-end.md).

**Failed attempt.** Ignoring every such minimum let one faulty origin have batches with invented collections ordered,
and failed two fault tests.

**Cost.** If a leader without the update proposes such a batch in the very block that adds the dependency, voters refuse
the block and change the leader.

**Test.** `TestLeaderOrdersBatchThatReadsCollectionOfItsNextUpdate`. The script failed before the fix, and passes with
it.
