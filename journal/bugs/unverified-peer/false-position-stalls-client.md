# One false position stalled a client's dependency reads permanently

**Found by** a model-written review of the journal and the manual of v0.1.0.

**Symptom.** After `ObservePosition` with a position that was never reached, every read of that dependency timed out.

**Cause.** The SDK stored the number like the position of a verified receipt, which never decreases.

**Fix.** It keeps such claims apart. If no receipt has confirmed one 2 s after a read used it, the SDK queries the
collection's position. A claim above that ends the waiting reads with `ErrPositionNotReached`, and is forgotten. The query's
receipt covers any true claim below it. A mere timeout would have permitted stale reads during a partition.

**Cost.** That query takes a position, and the collection's members can see it.

**Scoped profiles.** The first fix left out a profile without a credential for the collection. Its own collection cannot tell a false
position from a partition, and the dependency answers it no query. A key probe, however, needs no credential, is unique, and has a certified
reply with its position. Such a profile now sends one. That reply has no dependency vector, so the probe's position stays a
claim, which binds the reads of the collection's supersets too, until a receipt covers it.

**Tests.** `TestSDK/false_position`, `TestSDK/false_position_of_a_scoped_profile` and `TestProbedPositionReplacesLowerClaims`.
