# Returned disks halt a collection if their cluster is down during a seat move

**Found by** an independent model-run test of the deferred incarnations.

**Symptom.** Three superseded disks return to followers, which report ready. They are down while the seat moves to their cluster.
At their start all three discard their votes, and the private collection stays halted.

**Cause.** A follower checked no incarnation, and only a new voter that was caught up renewed its own.

**Fix.** Followers [witness each other's incarnations](../../../docs/internals/voter-recovery.md#superseded-disks), so a returned disk recovers before it reports ready.
Every voter now asks a quorum before it votes in an epoch, which replaces the special case of a new voter that is caught up.

Ignoring the incarnations of earlier epochs was rejected on paper. Two returned disks and an orderer that missed the seat move would be a quorum
without a witness. Disks that a follower's recovery had superseded already escaped in that way, since nobody had synced its incarnation.

**Cost.** A follower's recovery takes one more round trip and two more syncs. Each change of epoch pauses voting for two round trips and two syncs.
Every start exchanges an incarnation per collection and voter. With 2,048 collections of 13 companies, on a machine with a load average of about 150,
the nodes were ready after 37 s instead of 6.5 s, and in another run not within 100 s. Asking only the peers that had yet to witness took 47 s and 14 s
in two runs, and was not kept.

**Tests.** `TestOutageDuringSeatMoveDoesNotHaltReturnedDisks` and `TestFollowerThatMissedSeatMoveDetectsSupersededDisks`. The original script passes.
