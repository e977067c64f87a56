# `node restore` accepted a backup of another ledger

**Found by** an independent model-run test of the operators' tools.

**Symptom.** Two executors were restored from a rehearsal that had the same consortium and company names. Both reported ready, and a
read returned the rehearsal's 999 instead of 100, with a valid receipt. The intact executor exited at the next checkpoint.

**Cause.** A backup named only its node and the consortium ID, which is a hash of the name. Nothing tied a store to any key.

**Fix.** Each store records its company's authority key and its node or cluster. `restore` and every start check that record.
v0.1.0 wrote none, so block 1 of each collection must also follow the node's own descriptor. An executor's backup of v0.1.0 passes
`restore`, and is refused at the start. The owner is written only after those checks, so a refused store still opens at its real node.

**Cost.** One synced write at a store's first start, and a few reads at every start.

**Tests.** `TestRestoreRefusesBackupOfAnotherLedgerWithEqualNames`, `TestBlocksOfAnotherClusterOrDescriptorAreRefused` and
`TestLogOfAnotherDescriptorIsRefused`. The case passes.
