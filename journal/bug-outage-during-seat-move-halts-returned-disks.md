# Returned disks halt a collection if their cluster is down during a seat move

**Found by** an independent model-run test of the deferred incarnations. **This bug is open.**

**Symptom.** Three superseded disks return to followers, which report ready. They are down while the seat moves to their cluster.
At their start all three discard their votes, and the private collection stays halted.

**Cause.** A follower checks no incarnation, and only a new voter that is caught up renews its own.

**Fix.** None was tried. A follower could ask its cluster for its incarnation before it reports ready. The incarnations are kept,
because returned disks forked the log without them.

**Test.** `TestKnownBugOutageDuringSeatMoveHaltsReturnedDisks`, as an expected failure.
