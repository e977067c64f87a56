# Original disks that returned after a recovery forked a private log

**Found by** an independent model-run test of the recovery from witnesses.

**Symptom.** Three orderers started without their disks. One disk returned, the cluster recovered, and writes got receipts. After the other two
had returned too, the cluster committed other blocks at those heights, and every executor exited.

**Cause.** A recovery makes the orderer's earlier disk an old copy, and nothing recorded that. Two ordinary recoveries in turn had the same effect.

**Fix.** A recovery ends only once every quorum has a witness that has synced the voter's signed
[incarnation](../../../docs/internals/voter-recovery.md#superseded-disks). An earlier disk learns of it before it has a quorum of answers, and recovers again.

| Option | Verdict |
|---|---|
| An operator's command for the recovery from witnesses, or its removal | Rejected: ordinary recoveries in turn would still fork |
| Announce the incarnation at the start on an empty disk | Rejected: it would disqualify the original disks that a halted collection needs |
| Use the recovery's term as the incarnation | Rejected: two recoveries can end in one term |
| Let a peer's word suffice | Rejected: a faulty voter could make all others recover, which halts the collection |

**Cost.** A recovery takes one more round trip and two more syncs in sequence.
Each voting record holds one signature per voter that has ever recovered, and a faulty voter can cause a write of it with each new incarnation.
The protocol page lists the assumptions.

**Tests.** `TestSupersededDisksDoNotForkLog`, `TestRecoveryWaitsUntilWitnessesHaveSyncedIncarnation` and
`TestForgedIncarnationStartsNoRecovery`. The original script passes.
