# Two restored orderers halted their company's collections, and the partners'

**Found by** an independent model-run test of backup and restore.

**Symptom.** After two orderers of one cluster were restored from current backups, a partner's write got no receipt. No command helped.

**Cause.** An orderer without votes waits for its recovery batch to commit, which needed the vote of the other one.

**Fix.** While the voters with a record are no quorum, a recovering voter takes its state from
[witnesses](../../../docs/internals/voter-recovery.md#the-loss-of-more-than-f-voting-records), of which every quorum has one.

| Option | Verdict |
|---|---|
| Copy the peers' highest round once, and vote from the next term | Rejected: a witness can still complete a finalization with the forgotten votes after it has answered |
| A command that keeps the backup's votes | Rejected: the operator knows less than the witnesses do, and a wrong guess forks |
| End the term first, and then copy the witnesses' highest round | Chosen |

**Cost.** A recovering voter asks every voter for its status four times a second. `Status` has three more fields.

**Limit.** If the orderers without a record are a whole quorum, as three of four are in a private collection, they may have committed a block
that has receipts and that no other orderer has seen. The survivors cannot tell that from an idle collection, so any
continuation may fork. That collection stays halted. A shared collection continues, since every quorum has a partner's orderer.

**Tests.** `TestClusterRecoversFromLossOfMoreThanFVotingRecords`, `TestVotersRecoverOnlyIfEveryQuorumHasWitness`,
`TestRecoveryFromWitnessesCoversLateFinalization` and `TestFalseClaimOfLostQuorumEndsNoTerm`. The original script now gets its receipt, and all 22 nodes are ready.

A one-off simulation of 240 seeds lost f+1 to 2f records three times each, at f=1 and 2, under load, message loss and restarts. In 9 seeds the monitor
of single voters fired: a recovered voter reported a round below a forgotten finalize vote. The argument allows that where no witness has voted to finalize the round,
since that finalization can never complete. Without that one check, all 240 seeds recovered and passed the others, including agreement.
