# A new member never executed a collection whose dependency it had pruned before joining

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** `orders` read `all` after its join block. The new member joined later than the retention of `all`, and its executors waited for that history for good.

**Cause.** An executor holds versions back only for the dependents in its configuration. Until the last step of an addition, only the other members' nodes know the collection.

**Fix.** Those members' voters ask for a hold in the dependency's log, which stops the earliest position at every member until the new one has started. That is a header field of format 4.
In format 3 they order no such read meanwhile.

**Rejected.** A refusal at `join` comes after the irreversible approval. An update of the new member's nodes before the addition is a step that nobody could enforce. Its own orderers have no path on which to tell its executors.

**Failed attempt.** A voter that had seen a proposal of a hold stopped timing the leader. When the other voters restarted, that term never ended.
A fixed delay of 30 s after a failed proposal then made every such restart cost that long, so the delay now doubles from 2 s.
Format 3 first delayed reads for every member that a voter had not heard from. A model-run test showed that an upgrade during a partner's outage then blocks them, so it now needs a recorded absence (`TestOutageOfAStartedMemberDelaysNoRead`).
The requests first went only to peers with a known wire version, which a peer without a connection lacks. A model-run test with several shards found holds that never started or ended (`TestHoldStartsAndEndsWithSeveralShards`).

**Cost.** A late member delays erasure in the dependency at all members, until it starts or is removed. A hold takes two blocks, and each orderer repeats one small message to the voters every 16 s meanwhile.

**Test.** `TestAddedMemberThatJoinsLateExecutesEveryRead` and `TestHoldNeedsMoreThanOneOrderersWord`.
