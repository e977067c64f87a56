# A standby kept choosing a silent orderer as its next witness

**Found by** a model-run test of readiness, on real processes. [The rule of f+1 witnesses](standby-trusts-one-orderer.md) had introduced it, and no release has it.

**How it showed.** With orderer 0 of each partner paused, a standby's reads took 11 s instead of 4 s. In the simulator, one had no receipt after 20 s.

**Cause.** After a partner's first answer, the standby asked the connected orderer of that cluster with the lowest index, whatever its fetch score. Each stalled attempt doubled the next timeout, so the first answer was too old when a second one arrived.

**Fix.** `Transfer.PreferBestSource` selects the next witness by its score, which includes the age of an unanswered query.

**Rejected.** Ending the transfer at each synchronization. The next one would start at the same partner, so a partner whose seat lags could remain the only source.

**Limit.** Beside three paused orderers, some reads still take 5 s in the simulator. They took up to 7 s with a single witness.

**Test.** `TestStandbyReadsBesidePausedOrdererOfEachPartner`.
