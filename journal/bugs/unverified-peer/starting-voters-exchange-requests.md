# Two starting voters exchanged status requests without end

**Found by** simulator seed 94000030, before any release had the bug.

**Symptom.** A restarted orderer and a faulty one's twins exceeded 20 million events in 0.2 simulated seconds.

**Cause.** A voter that lacked a peer's answer repeated its request at each request from that peer. An answer from a superseded disk
does not count, so both sides kept asking.

**Fix.** It repeats the request once per incarnation of the peer. Gossip sends any further ones.

**Cost.** None measured.

**Test.** `TestStartingVotersDoNotAnswerRequestsWithRequestsForever`: 16,618 requests a second without the fix, and 34 with it.
