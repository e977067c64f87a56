# A faulty peer makes a follower sync without limit

**Found by** an independent model-run test of the followers' incarnations, by reading.

**Symptom and cause.** A follower wrote and synced its voting record for every incarnation that a peer signed. Only voters limited that rate.

**Fix.** For 100 ms after such a write, a follower ignores the same peer's new incarnations, unless they supersede its own disk.
It does not count an answer that it has not merged, and asks again.

**Cost.** Simultaneous recoveries in one cluster may need repeated requests.

**Test.** `TestFollowerLimitsWritesForIncarnationsOfOnePeer`.
