# A standby took one partner orderer's word for the latest block

**Found by** a model that read the code, and reproduced in the simulator.

**Symptom.** A cluster could not reach its company's seat, and reached only one orderer of the partner, which was itself cut off. A read returned position 0, two seconds after a receipt for position 1.

**Cause.** The first short answer of any partner orderer made the standby's height fresh. That orderer could be faulty, outdated, or have pruned the requested blocks.

**Fix.** The height is fresh only once f+1 orderers of one partner have no further block, and as of the first of those answers. The standby asks the rest of that cluster next.

**Limit.** A partner whose whole seat lags, or a dishonest company, can still give an old block as the latest.

**Cost.** f further round trips to the partner. If those take over 500 ms, the reads of such a cluster wait until it reaches the seat again. Not measured on a real network.

**Test.** `TestStandbyNeedsMoreThanOnePartnerOrderersWord`.
