# An honest executor was reported as abnormal while its peers lagged

**Found by** a model-run test with a slow executor, and reproduced in the filter's simulation.

**How it showed.** While no second executor signed, the filters reported the only working one: it had sent 2,954 messages for 0 releases. The manual's remedy is to replace that machine.

**Cause.** A filter acknowledges a release only once it has left, so the sender repeats its window after each timeout. The detector expected each release about once.

**Fix.** A neighbor's releases do not count while the filter has its copy of the next one, and a block with replies has waited for the sender's timeout of 600 ms.
One faulty executor cannot cause that state, and in it the budget of the timing channel does not hold anyway. No message depends on the rule.

**Cost.** While an honest executor is down or that slow, a faulty one's flood of releases is not reported.

**Test.** `TestNeighborThatRepeatsForLaggingPeersIsNotAbnormal`.
