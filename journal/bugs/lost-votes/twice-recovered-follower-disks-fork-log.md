# A follower's second recovery in an epoch superseded no disk

**Found by** an independent model-run test of the incarnations.

**Symptom.** Two followers each recovered twice, and their cluster got the seat. The disks of their first recoveries returned, and forked the log.

**Cause.** Every deferred incarnation of an epoch had the number 1.

**Fix.** The committed height gives the number, and a later recovery batch is in a later block. The incarnation
[of a new seat](restart-makes-three-voters-discard-votes.md) also supersedes the earlier disk, if the orderer is running then.

**Cost.** The numbers of a voter's recoveries now begin above 2^62. No release has incarnations.

**Test.** `TestSecondRecoveryOfFollowerSupersedesFirst`. The original script passes.
