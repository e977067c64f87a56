# One false position stalled a client's dependency reads permanently

**Found by** a model-written review of the journal and the manual of v0.1.0.

**Symptom.** After `ObservePosition` with a position that was never reached, every read of that dependency timed out.

**Cause.** The SDK stored the number like the position of a verified receipt, which never decreases.

**Fix.** It keeps such claims apart. If no receipt has confirmed one 2 s after a read used it, the SDK queries the
collection's position. A claim above that ends the waiting reads with `ErrPositionNotReached`, and is forgotten. The query's
receipt covers any true claim below it. A mere timeout would have permitted stale reads during a partition.

**Cost.** That query takes a position, and the collection's members can see it. A profile without a credential for the
collection cannot query it, so its reads still wait.

**Why that stays open.** Such a client may ask only its own collection. The answers are the same whether the position is false,
or is true and its company is cut off from the dependency's other members: a lower dependency position, for any length of
time. Any rule that forgets the claim in the first case also forgets it in the second, and the next read is then stale. Only the
dependency's quorum can tell the two apart, and it answers only ordered queries, which need the credential. A fix needs a new
request in the orderers' protocol, which was not attempted.

**Test.** `TestSDK/false_position`. `TestSDK/false_position_of_a_scoped_profile` is an expected failure.
