# Repeated offers and votes prolong an overload of the orderers

**Found** in the simulator, while looking for a small form of [the collapse on separate machines](../../separate-machines-latency.md#open-problems). Whether that had the same cause is unknown.

**Symptom.** A hub's orderers need 1 ms per event, and 16 shared collections get about 100 writes per second for 3 s. A third of the writes complete under the load, and only 15 more in the next 20 s. All are complete 24 s after it.

**Cause.** Without any new write, each of the hub's orderers still receives 500 to 850 offers of batches and 250 to 330 votes per second, which is about its capacity. An origin repeats each overdue batch to every voter,
and that period stops growing at 2 s plus four budget intervals. The hub's queue is longer than that, and it drains only slowly.

**Failed attempts,** each with one seed.

| Change | All writes are complete after |
|---|---|
| None | 20 to 24 s |
| Offers back off to 64 budget intervals | 16 to 20 s |
| No offer is repeated after the first overdue one, which would lose liveness | 8 to 12 s |

**Fix.** The periods were not the cause. Each batch had its own, so the number of messages grew with the backlog: an origin sent the offers that were due at each tick of its timer, and a voter
complained up to ten times per second. An origin now repeats its offers in one round per period of the oldest, and a voter complains once per period. A delivery or a commit ends that pause.
The same backlog of 199 writes drains in 4.4 s. With 2 ms per event, it drains in 18 s.

**Rejected on paper.** Repeating a message only once the receiver has confirmed the last one needs a new message, and a confirmation for each collection and peer would add as many as it saves.

**Cost.** While an older batch of the collection is overdue, a lost offer or complaint is repeated after up to 2 s instead of its own shorter period.

**Test.** `TestRepeatedMessagesDoNotProlongOrdererOverload`.
