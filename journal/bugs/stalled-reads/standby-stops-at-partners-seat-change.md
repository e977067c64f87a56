# A partner's change of seat stopped a standby's reads

**Found by** a model-run test of outages, and reproduced in the simulator.

**Symptom.** While a company's seat of a dependency was down, a partner moved its own seat. The company's other clusters then ordered no read of that dependency until its seat returned. The replacement of a partner's orderer is such a change too.

**Cause.** A standby left every end of an epoch to the seat.

**Fix.** It commits a block that replaces a partner's seat, if that block has its own finalization, and then fetches from the next committee. A response with the end of an epoch makes its sender no witness.

**Limit.** Voters send a standby no closing blocks. Reads still wait for the seat if the leader changed before that block was final, and after a change of members.

**Test.** `TestStandbyFollowsAPartnersChangeOfSeat`. `TestKnownBugStandbyStopsAtSeatChangeWithClosingBlock` shows the limit after a change of leader.
